package main

// Looks for writes that land late. A client whose write timed out closes the connection, and overwrites the write's keys,
// usually by another route. The search may then not place the abandoned write after any such overwrite.

import (
	"bytes"
	"flag"
	"math/bits"
	"math/rand"
	"sync/atomic"
	"time"
)

var (
	cross     = flag.Bool("cross", false, "a write that timed out may follow no later SET or DEL, by any route; nothing may delay the clients' packets")
	haste     = flag.Duration("haste", 400*time.Millisecond, "a hasty client's time-out; with -cross, at least 200ms")
	abandoned atomic.Int64
)

// A hang-up that comes sooner after its request may be taken for a half-close.
const shortestTimeOut = 200 * time.Millisecond

// Whether `write` must have landed before `later`, if it ever did. Other requests than a plain SET or DEL may be answered
// while a write that began in time is still being saved.
func isSuperseded(write, later *op) bool {
	if write.closed == 0 || write.closed >= later.call || later.ret == never || later.form != 's' {
		return false
	}
	verb := later.cmds[0].verb
	return (verb == vSet || verb == vDel || verb == vDelC || verb == vDelH) && write.written()&later.keys != 0
}

// Whether to connect anew, anywhere. So writes meet every front's faults, and some wait in a listener's queue.
func (c *client) roams() bool { return *cross && c.patience == *haste && rand.Intn(4) == 0 }

// Overwrites a key of each of the last few writes among these requests, which the client has given up at `address`.
func (c *client) overwrite(address string, givenUp []request) {
	out := &bytes.Buffer{}
	var all []request
	for i := len(givenUp) - 1; i >= 0 && len(all) < 4; i-- {
		if q := givenUp[i]; q.o.closed != 0 {
			k := uint8(bits.TrailingZeros8(q.o.written()))
			all = append(all, q.g.requestOn(out, 's', func() uint8 { return k % 2 }, []verb{vSet, vSet, vDelC, vDelH}[k]))
		}
	}
	if len(all) == 0 {
		return
	}
	if route := rand.Intn(4); route == 1 && len(gateways) > 0 {
		address = someGateway()
	} else if route > 0 {
		address = somePeer(true).anyKey
	}
	// It has a connection of its own, so that the client's next request may be the first on a new one.
	patient := &client{id: c.id, kind: "overwriting", source: c.source, patience: 12 * time.Second, conns: map[string]*conn{}}
	if n := patient.connect(address); n != nil {
		patient.exchange(n, out, all)
		patient.drop(address)
	}
}
