package main

// Floods one counter so that it gets relays, and checks every answer: a read is at least what had been seen when it was
// sent and what its connection saw before it, and at most the INCRs sent and not refused; each INCR's result is unique.

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	flooders   = flag.Int("flood", 0, "clients of the hot key")
	floodDepth = flag.Int("flood-depth", 300, "")
	hotSeen    atomic.Int64
	hotSent    atomic.Int64
	hotReads   atomic.Int64
	hotAcked   atomic.Int64
	hotWrong   atomic.Int64
	hotResults sync.Map
	hotLog     *os.File
)

func hotSlot() int { return slotOf("hot") }

func flood(id int, source string, done *sync.WaitGroup) {
	defer done.Done()
	c := &client{patience: time.Second, conns: map[string]*conn{}, source: source, resp3: id%2 == 1}
	var get, incr bytes.Buffer
	encode(&get, words("GET", "hot")...)
	encode(&incr, words("INCR", "hot")...)
	address, last, why := "", now(), map[string]int{}
	report := func() {
		if now()-last > 2e6 {
			book.Lock()
			book.waits = append(book.waits, []any{clock(last), clock(now()), -1 - id, why})
			book.Unlock()
		}
		last, why = now(), map[string]int{}
	}
	defer report()
	wrong := func(what string) {
		if hotWrong.Add(1) < 20 {
			fmt.Fprintf(hotLog, "%.3f WRONG %d %s %s\n", clock(now()-began), id, address, what)
		}
	}
	fail := func(text string) {
		why[address+" "+text]++
		fmt.Fprintf(hotLog, "%.3f %d %s %s\n", clock(now()-began), id, address, text)
		address = ""
		if f := strings.Fields(text); f[0] == "MOVED" {
			address = f[2]
		} else {
			time.Sleep(20 * time.Millisecond)
		}
	}
	for !stopped.Load() {
		if address == "" {
			p := somePeer(true).address
			c.drop(p)
			if !c.fetchMap(p) || c.owners[hotSlot()] == "" {
				fail("no map from " + p)
				continue
			}
			address = c.owners[hotSlot()]
		}
		n := c.connect(address)
		if n == nil {
			fail("no connection")
			continue
		}
		depth := *floodDepth
		if id >= 8 {
			depth = 1 + rand.Intn(2)*rand.Intn(6)
		}
		var out []byte
		writes := make([]bool, depth)
		for i := range writes {
			if writes[i] = rand.Intn(depth*4+4) == 0; writes[i] {
				hotSent.Add(1)
				out = append(out, incr.Bytes()...)
			} else {
				out = append(out, get.Bytes()...)
			}
		}
		floor, problem, served := hotSeen.Load(), "", false
		n.SetDeadline(time.Now().Add(c.patience))
		n.Write(out)
		for _, write := range writes {
			line, err := n.in.ReadSlice('\n')
			if err == nil && line[0] == '$' && line[1] != '-' {
				line, err = n.in.ReadSlice('\n')
			}
			if err != nil {
				problem = map[bool]string{true: "timed out", false: "closed"}[os.IsTimeout(err)]
				c.drop(address)
				break
			}
			if line[0] == '-' {
				if problem = string(line[1 : len(line)-2]); write && !strings.HasPrefix(problem, "UNKNOWN") {
					hotSent.Add(-1)
				}
				continue
			}
			if problem != "" {
				fmt.Fprintf(hotLog, "%.3f %d %s BEHIND %s\n", clock(now()-began), id, address, problem)
			}
			v, _ := strconv.ParseInt(string(bytes.TrimLeft(line[:len(line)-2], ":")), 10, 64)
			v, served = max(v, 0), true
			if v < floor+count(write) || v > hotSent.Load() || write != (line[0] == ':') {
				wrong(fmt.Sprint("write=", write, " got ", v, " floor ", floor, " sent ", hotSent.Load()))
			}
			if write {
				hotAcked.Add(1)
				if _, twice := hotResults.LoadOrStore(v, true); twice {
					wrong(fmt.Sprint("two INCRs gave ", v))
				}
			}
			floor = max(floor, v)
			for s := hotSeen.Load(); s < v && !hotSeen.CompareAndSwap(s, v); s = hotSeen.Load() {
			}
		}
		if served {
			hotReads.Add(int64(depth))
			report()
		}
		if problem != "" {
			fail(problem)
		}
		if id >= 8 {
			time.Sleep(2 * time.Millisecond)
		}
	}
}
