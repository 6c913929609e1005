// Load for a Tenure cluster that records every request and reply, and then checks the record. See ../README.md.
package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	folder     = flag.String("dir", ".", "holds `nodes` (lines of: address any-key-address healthy), and `stop` once the load is to end")
	groupCount = flag.Int("groups", 3000, "groups of four keys")
	clients    = flag.Int("clients", 16, "at most 60")
	depth      = flag.Int("depth", 64, "the deepest pipeline")
	usual      = flag.Int("size", 300, "the usual value is up to this long")
	large      = flag.Int("large", 100000, "a large value is up to this long")
	largeOneIn = flag.Int("large-one-in", 300, "")
	skew       = flag.Float64("skew", 3, "1 is even")
	hotShare   = flag.Float64("hot", 0.1, "the share of requests that are GETs of one group")
	writeShare = flag.Float64("writes", 0.5, "")
	pause      = flag.Duration("pause", time.Millisecond, "between a client's pipelines")
	partitions = flag.Int("partitions", 16, "one probe for each")
	seconds    = flag.Int("seconds", 300, "the longest run")
	deadlines  = flag.Bool("deadlines", true, "")
	sources    = flag.String("sources", "", "local addresses for clients, with commas")
	spice      = flag.Float64("spice", 0, "the share of scripts that also read TIME, publish, or delete many absent keys")
	gateways   []string
	began      = now()
	stopped    atomic.Bool
	names      atomic.Uint32
	conns      atomic.Int32
	noise      = make([]byte, 5<<20)
)

var trust *tls.Config

func now() int64            { return time.Now().UnixMicro() }
func itoa(n int64) string   { return strconv.FormatInt(n, 10) }
func clock(t int64) float64 { return math.Round(float64(t)/1e3) / 1e3 }

type group struct {
	sync.Mutex
	tag        string
	slot       int
	ops        []*op
	writing    atomic.Int32
	unknown    atomic.Int32
	lastText   [2]atomic.Pointer[[]byte]
	afterwards atomic.Int32
}

var (
	current []atomic.Pointer[group]
	book    struct {
		sync.Mutex
		groups  []*group
		errors  map[string]*tally
		order   []string
		waits   [][]any
		answers int
	}
)

type tally struct {
	N           int
	First, Last float64
}

var digits = regexp.MustCompile(`[0-9]+`)

func note(what string) {
	what = digits.ReplaceAllString(what, "N")
	book.Lock()
	defer book.Unlock()
	t := book.errors[what]
	if t == nil {
		t = &tally{First: clock(now())}
		book.errors[what] = t
	}
	t.N++
	t.Last = clock(now())
}

func slotOf(tag string) int {
	crc := uint16(0)
	for _, c := range []byte(tag) {
		crc ^= uint16(c) << 8
		for i := 0; i < 8; i++ {
			crc = crc<<1 ^ 0x1021*(crc>>15)
		}
	}
	return int(crc) % 16384
}

func newGroup() *group {
	book.Lock()
	defer book.Unlock()
	g := &group{tag: fmt.Sprintf("g%d", len(book.groups))}
	for i := 0; *flooders > 0 && (len(book.groups) < 40 || len(book.groups) >= *groupCount) && len(book.groups)%2 == 0 && slotOf(g.tag) != hotSlot(); i++ {
		g.tag = "g" + strconv.Itoa(len(book.groups)) + "." + strconv.Itoa(i)
	}
	g.slot = slotOf(g.tag)
	book.groups = append(book.groups, g)
	return g
}

func (g *group) key(k uint8) []byte { return []byte("{" + g.tag + "}" + "abch"[k:k+1]) }

type peer struct {
	address, anyKey string
	healthy         bool
}

var peers atomic.Pointer[[]peer]

func readPeers() {
	text, _ := os.ReadFile(*folder + "/nodes")
	var all []peer
	for _, line := range strings.Split(string(text), "\n") {
		if f := strings.Fields(line); len(f) == 3 {
			all = append(all, peer{f[0], f[1], f[2] == "1"})
		}
	}
	if len(all) > 0 {
		peers.Store(&all)
	}
}

func somePeer(healthy bool) peer {
	all := *peers.Load()
	for i := 0; ; i++ {
		if p := all[rand.Intn(len(all))]; p.healthy || !healthy || i > 50 {
			return p
		}
	}
}

func someGateway() string { return gateways[rand.Intn(len(gateways))] }

type reply struct {
	kind  byte
	text  []byte
	n     int64
	items []reply
}

type conn struct {
	net.Conn
	in      *bufio.Reader
	id, seq int32
	address string
}

func dial(address, source string, resp3 bool, patience time.Duration) (*conn, error) {
	d := net.Dialer{Timeout: min(patience, 500*time.Millisecond)}
	if source != "" {
		d.LocalAddr = &net.TCPAddr{IP: net.ParseIP(source)}
	}
	s, err := d.Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	if trust != nil {
		t := tls.Client(s, trust)
		t.SetDeadline(time.Now().Add(min(patience, time.Second)))
		if err := t.Handshake(); err != nil {
			s.Close()
			return nil, err
		}
		s = t
	}
	c := &conn{Conn: s, in: bufio.NewReaderSize(s, 32<<10), id: conns.Add(1), address: address}
	if resp3 {
		if r, err := c.call(patience, "HELLO", "3"); err != nil || r.kind == '-' {
			s.Close()
			return nil, errors.New("HELLO")
		}
	}
	return c, nil
}

func (c *conn) read() (r reply, err error) {
	line, err := c.in.ReadBytes('\n')
	if err != nil {
		return r, err
	}
	r.kind, r.text = line[0], line[1:len(line)-2]
	r.n, _ = strconv.ParseInt(string(r.text), 10, 64)
	switch r.kind {
	case '$', '=', '*', '%', '~':
		if r.n < 0 {
			r.kind = '_'
		} else if r.kind == '$' || r.kind == '=' {
			r.text = make([]byte, r.n+2)
			_, err = io.ReadFull(c.in, r.text)
			r.text = r.text[:r.n]
		} else {
			r.items = make([]reply, r.n*(1+count(r.kind == '%')))
			for i := 0; i < len(r.items) && err == nil; i++ {
				r.items[i], err = c.read()
			}
		}
	case '+', '-', ':', '_':
	default:
		note("NOT RESP " + string(line[:min(len(line), 20)]))
		err = errors.New("not RESP")
	}
	return
}

func encode(out *bytes.Buffer, words ...[]byte) {
	fmt.Fprintf(out, "*%d\r\n", len(words))
	for _, w := range words {
		out.WriteString("$" + strconv.Itoa(len(w)) + "\r\n")
		out.Write(w)
		out.WriteString("\r\n")
	}
}

func words(parts ...any) (all [][]byte) {
	for _, p := range parts {
		switch p := p.(type) {
		case string:
			all = append(all, []byte(p))
		case []byte:
			all = append(all, p)
		default:
			all = append(all, []byte(fmt.Sprint(p)))
		}
	}
	return
}

func (c *conn) call(patience time.Duration, parts ...any) (reply, error) {
	var out bytes.Buffer
	encode(&out, words(parts...)...)
	c.SetDeadline(time.Now().Add(patience))
	if _, err := c.Write(out.Bytes()); err != nil {
		return reply{}, err
	}
	return c.read()
}

func (r reply) digest() (uint64, string) {
	switch r.kind {
	case '_':
		return rNil, "nil"
	case '+':
		return rOK, "OK"
	case '-':
		return rErr, string(r.text)
	case ':':
		return rInt(min(r.n, aDeadline)), string(r.text)
	case '$':
		d := digest(r.text)
		head, _, _ := bytes.Cut(r.text[:min(len(r.text), 14)], []byte(":"))
		return rBulk(d.sum, d.n), string(head) + "/" + itoa(int64(d.n))
	}
	x, text := rArr, ""
	for i, item := range r.items {
		h, t := item.digest()
		if x = mix(x, h); len(r.items) < wideKeys || i == 0 || i == len(r.items)-1 {
			text += t + ","
		}
	}
	return x, "(" + text + ")"
}

func value(name uint32, short bool) []byte {
	n := rand.Intn(*usual)
	if short {
		n = rand.Intn(20)
	} else if rand.Intn(*largeOneIn) == 0 {
		n = int(float64(*large) * math.Pow(rand.Float64(), 2))
	}
	at := rand.Intn(len(noise) - n)
	return append([]byte("v"+itoa(int64(name))+":"), noise[at:at+n]...)
}

var reads = []verb{vGet, vGet, vGet, vGet, vGet, vStrlen, vExists, vMget, vMget, vMget, vGetC, vHget, vHmget, vHlen, vHasTTL}
var writes = []verb{vSet, vSet, vSet, vSet, vSetGet, vSetGet, vSetNX, vSetXX, vSetAt, vSetPX, vSetKeep, vIfEq, vGetDel, vDel, vDelBoth, vAppend, vAppend, vMset, vMset, vMset,
	vMsetNX, vRename, vCopy, vPersist, vExpireAt, vIncr, vIncr, vIncr, vDelC, vHset, vHset, vHset, vHdel, vDelH}

func pick(write bool) verb {
	if !write {
		if rand.Intn(60) == 0 {
			return vWideMget
		}
		return reads[rand.Intn(len(reads))]
	}
	for {
		if v := writes[rand.Intn(len(writes))]; *deadlines || v != vSetAt && v != vSetPX && v != vExpireAt {
			return v
		}
	}
}

func (g *group) build(v verb, k uint8) (cmd, [][]byte) {
	c := cmd{verb: v, k: k}
	if v == vHget || v == vHset || v == vHdel {
		c.k = uint8(rand.Intn(3))
	}
	key, a, b, h, field := g.key(c.k), g.key(0), g.key(1), g.key(3), "f"+itoa(int64(c.k))
	var text []byte
	if v >= vSet && v <= vIfEq || v == vAppend || v == vMset || v == vMsetNX || v == vHset {
		c.name = names.Add(2)
		text = value(c.name, v == vAppend)
		c.v = digest(text)
	}
	life := int64(1 + 4000*math.Pow(rand.Float64(), 3))
	var w [][]byte
	switch v {
	case vGet, vStrlen, vGetDel, vDel, vPersist, vHasTTL, vWatch:
		w = words(verbNames[v], key)
	case vExists:
		w = words("EXISTS", a, b)
	case vMget:
		w = words("MGET", a, b)
	case vWideMget:
		w = words("MGET", a)
		for i := 0; i < wideKeys; i++ {
			w = append(w, []byte(fmt.Sprintf("{%s}%d", g.tag, i)))
		}
		w = append(w, b)
	case vGetC:
		w = words("GET", g.key(2))
	case vHget, vHdel:
		w = words(verbNames[v], h, field)
	case vHmget:
		w = words("HMGET", h, "f0", "f1", "f2")
	case vHlen:
		w = words("HLEN", h)
	case vSet, vAppend:
		w = words(verbNames[v], key, text)
	case vSetGet, vSetNX, vSetXX, vSetKeep:
		w = words("SET", key, text, verbNames[v][4:])
	case vSetAt:
		c.n = now()/1000 + life
		w = words("SET", key, text, "PXAT", c.n)
	case vSetPX:
		c.n = life
		w = words("SET", key, text, "PX", c.n)
	case vIfEq:
		was := []byte("none")
		if p := g.lastText[k].Load(); p != nil {
			was = *p
		}
		c.w = digest(was)
		w = words("SET", key, text, "IFEQ", was)
	case vDelBoth:
		w = words("DEL", a, b)
	case vMset, vMsetNX:
		other := value(c.name+1, false)
		c.w = digest(other)
		w = words(verbNames[v], a, text, b, other)
	case vRename:
		w = words("RENAME", key, g.key(1-k))
	case vCopy:
		w = words("COPY", key, g.key(1-k), "REPLACE")
	case vExpireAt:
		c.n = now()/1000 + life
		w = words("PEXPIREAT", key, c.n)
	case vIncr:
		c.n = 1 + rand.Int63n(100000)
		w = words("INCRBY", g.key(2), c.n)
	case vDelC:
		w = words("DEL", g.key(2))
	case vHset:
		w = words("HSET", h, field, text)
	case vDelH:
		w = words("DEL", h)
	}
	if v >= vSet && v <= vIfEq && len(text) < 2000 {
		g.lastText[k].Store(&text)
	}
	return c, w
}

// Runs the commands in ARGV, with some idle work between them.
const script = `local out, at = {}, 2
while at <= #ARGV do
  local n = tonumber(ARGV[at])
  out[#out + 1] = redis.pcall(unpack(ARGV, at + 1, at + n))
  at = at + n + 1
  local x = 0
  for i = 1, tonumber(ARGV[1]) do x = x + i end
end
return out`

// What a script may also do, which changes none of the group's keys.
var spices = []string{
	"redis.call('TIME')",
	"redis.call('PUBLISH', KEYS[1], 'm')",
	"if redis.call('PUBLISH', KEYS[1], 'm') > 1000 then return 0 end",
	"for i = 1, 1100 do redis.call('DEL', KEYS[1] .. i) end",
}

// The script, with a spice before its commands or between them.
func spiced() string {
	place := []string{"local out", "local x"}[rand.Intn(2)]
	return strings.Replace(script, place, spices[rand.Intn(len(spices))]+"\n"+place, 1)
}

type request struct {
	g     *group
	o     *op
	extra int // Replies before the one that counts.
}

func (g *group) request(out *bytes.Buffer, form byte, verbs ...verb) request {
	return g.requestOn(out, form, func() uint8 { return uint8(rand.Intn(2)) }, verbs...)
}

// `whichString` chooses between the two strings, for each command.
func (g *group) requestOn(out *bytes.Buffer, form byte, whichString func() uint8, verbs ...verb) request {
	o := &op{form: form}
	var all [][][]byte
	for _, v := range verbs {
		c, w := g.build(v, whichString())
		o.cmds, all = append(o.cmds, c), append(all, w)
		o.keys |= c.keys()
		o.writes = o.writes || v >= vSet
	}
	if o.writes {
		g.writing.Add(1)
	}
	switch form {
	case 's':
		encode(out, all[0]...)
	case 'm':
		encode(out, []byte("MULTI"))
		for _, w := range all {
			encode(out, w...)
		}
		encode(out, []byte("EXEC"))
		return request{g, o, len(all) + 1}
	case 'e':
		body := script
		if o.writes && rand.Float64() < *spice {
			body = spiced()
		}
		w := words(map[bool]string{true: "EVAL", false: "EVAL_RO"}[o.writes], body, 4, g.key(0), g.key(1), g.key(2), g.key(3), 40000*count(rand.Intn(25) == 0))
		for _, one := range all {
			w = append(append(w, []byte(itoa(int64(len(one))))), one...)
		}
		encode(out, w...)
	}
	return request{g, o, 0}
}

func (g *group) random(out *bytes.Buffer, mayWrite bool) request {
	write := mayWrite && rand.Float64() < *writeShare && g.writing.Load() < 5
	form := "sssssssmme"[rand.Intn(10)]
	verbs := []verb{pick(write)}
	for form != 's' && (len(verbs) < 2 || len(verbs) < 4 && rand.Intn(2) == 0) {
		verbs = append(verbs, pick(write && rand.Intn(3) > 0))
	}
	for i, v := range verbs {
		if form == 'e' && v == vWideMget {
			verbs[i] = vMget
		}
	}
	return g.request(out, form, verbs...)
}

type client struct {
	id       uint8
	kind     string // cluster, loyal, any-key or gateway
	resp3    bool
	source   string
	patience time.Duration
	owners   []string
	conns    map[string]*conn
	home     string
	until    time.Time
}

func (c *client) connect(address string) *conn {
	if c.conns[address] == nil {
		n, err := dial(address, c.source, c.resp3, c.patience)
		if err != nil {
			return nil
		}
		c.conns[address] = n
	}
	return c.conns[address]
}

func (c *client) drop(address string) {
	if n := c.conns[address]; n != nil {
		n.Close()
	}
	delete(c.conns, address)
}

func (c *client) fetchMap(address string) bool {
	n := c.connect(address)
	if n == nil {
		return false
	}
	r, err := n.call(c.patience, "CLUSTER", "SLOTS")
	if err != nil || r.kind != '*' {
		c.drop(address)
		return false
	}
	c.owners = make([]string, 16384)
	for _, row := range r.items {
		owner := string(row.items[2].items[0].text) + ":" + string(row.items[2].items[1].text)
		for s := row.items[0].n; s <= row.items[1].n; s++ {
			c.owners[s] = owner
		}
	}
	return true
}

// Sends one pipeline, and records it. Returns whether every request was served.
func (c *client) exchange(n *conn, out *bytes.Buffer, all []request) bool {
	at, served := now(), true
	n.SetDeadline(time.Now().Add(c.patience))
	// A longer pipeline may not fit in the sockets, so its hang-up may be stuck behind it.
	isWhole := out.Len() <= 30000
	if isWhole {
		n.Write(out.Bytes())
	} else {
		go n.Write(out.Bytes())
	}
	var err error
	var closed int64
	refusedKeys := map[*group]*op{}
	for _, q := range all {
		o := q.o
		n.seq++
		o.call, o.ret, o.conn, o.seq, o.client, o.via = at, never, n.id, n.seq, c.id, n.address
		var r reply
		for i := 0; i <= q.extra && err == nil; i++ {
			if r, err = n.read(); err != nil {
				note(c.kind + " connection: " + map[bool]string{true: "timed out", false: "closed"}[os.IsTimeout(err)])
				c.drop(n.address)
				if *cross && isWhole && os.IsTimeout(err) {
					closed = now()
				}
			} else if i < q.extra && r.kind == '-' {
				note("queued: " + string(r.text))
			}
		}
		if err == nil {
			o.ret = now()
			o.reply, o.text = r.digest()
			if r.kind == '-' && o.text != "ERR no such key" {
				o.refused, served = true, false
				note(o.text)
				if strings.HasPrefix(o.text, "UNKNOWN") || strings.Contains(o.text, "partly done") {
					if strings.HasSuffix(o.text, "will not be later") {
						o.until = o.ret
					}
					o.refused, o.ret = false, never
				} else if (strings.HasPrefix(o.text, "MOVED") || strings.HasPrefix(o.text, "TRYAGAIN")) && refusedKeys[q.g] == nil {
					refusedKeys[q.g] = o
				}
			} else if o.watched != 0 && r.kind == '_' {
				o.refused = true
			} else if earlier := refusedKeys[q.g]; earlier != nil && isWhole && (c.kind != "gateway" || out.Len() < 8000) && earlier.keys&o.keys != 0 && (earlier.writes || o.writes) {
				book.Lock()
				book.order = append(book.order, fmt.Sprintf("%s %s\n   %v\n   %v", c.kind, q.g.tag, earlier, o))
				book.Unlock()
			}
		}
		if o.writes {
			q.g.writing.Add(-1)
			if o.ret == never {
				q.g.unknown.Add(1)
				o.closed = closed
				abandoned.Add(count(closed != 0))
			}
		}
		q.g.Lock()
		q.g.ops = append(q.g.ops, o)
		q.g.Unlock()
	}
	if c.kind != "overwriting" {
		c.overwrite(n.address, all)
	}
	return served && err == nil
}

// A group that has writes of unknown outcome is soon replaced, and then only read, to keep the search small.
func chooseGroup() (*group, bool) {
	if rand.Intn(20) == 0 {
		book.Lock()
		defer book.Unlock()
		return book.groups[rand.Intn(len(book.groups))], false
	}
	place := &current[int(float64(len(current))*math.Pow(rand.Float64(), *skew))]
	g := place.Load()
	if u := g.unknown.Load(); u > 0 && g.afterwards.Add(u) > 40 {
		place.CompareAndSwap(g, newGroup())
	}
	return g, true
}

func (c *client) watchOnce(n *conn, g *group) bool {
	out := &bytes.Buffer{}
	k := uint8(rand.Intn(4))
	cm, w := g.build(vWatch, k)
	encode(out, w...)
	watch := request{g, &op{form: 's', cmds: []cmd{cm}, keys: 1 << k}, 0}
	all := []request{watch, g.request(out, 's', pick(false))}
	if rand.Intn(4) > 0 { // Or else the transaction is in the same pipeline.
		if !c.exchange(n, out, all) {
			c.drop(n.address)
			return false
		}
		out, all = &bytes.Buffer{}, nil
		time.Sleep(time.Duration(math.Pow(rand.Float64(), 8) * 60e6))
	}
	q := g.request(out, 'm', pick(g.writing.Load() < 5), pick(false))
	q.o.watched = 1 << k
	q.o.keys |= 1 << k
	return c.exchange(n, out, append(all, q))
}

func (c *client) round() {
	g, mayWrite := chooseGroup()
	hot := rand.Float64() < *hotShare
	if hot {
		g, mayWrite = current[0].Load(), false
	}
	if c.kind != "cluster" && (time.Now().After(c.until) || c.roams()) {
		c.drop(c.home)
		p := somePeer(false)
		c.home, c.until = p.anyKey, time.Now().Add(time.Duration(2+rand.Intn(10))*time.Second)
		if c.kind == "loyal" {
			c.home, c.owners = p.address, nil
		} else if c.kind == "gateway" {
			c.home = someGateway()
		}
	}
	address, takesAnyKey := c.home, c.kind == "any-key" || c.kind == "gateway"
	if !takesAnyKey {
		if c.kind == "cluster" {
			address = somePeer(false).address
		}
		if c.owners == nil && !c.fetchMap(address) {
			c.until = time.Now()
			time.Sleep(10 * time.Millisecond)
			return
		}
		if c.kind == "cluster" {
			address = c.owners[g.slot]
		}
	}
	n := c.connect(address)
	if n == nil {
		c.owners, c.until = nil, time.Now()
		time.Sleep(10 * time.Millisecond)
		return
	}
	fits := func(g *group) bool { return takesAnyKey || c.owners[g.slot] == address }
	served := true
	if mayWrite && fits(g) && rand.Intn(8) == 0 {
		served = c.watchOnce(n, g)
	} else {
		out, want := &bytes.Buffer{}, 1+int(float64(*depth)*math.Pow(rand.Float64(), 4))
		var all []request
		for tries := 0; len(all) < want && tries < 10*want+10; tries++ {
			if fits(g) && hot && rand.Intn(8) > 0 {
				all = append(all, g.request(out, 's', vGet))
			} else if fits(g) {
				all = append(all, g.random(out, mayWrite || hot))
			}
			if !fits(g) || !hot && rand.Intn(3) > 0 {
				g, mayWrite = chooseGroup()
				hot = false
			}
		}
		served = len(all) > 0 && c.exchange(n, out, all)
	}
	if !served {
		time.Sleep(time.Duration(rand.Intn(60)) * time.Millisecond)
		if c.kind == "cluster" || rand.Intn(20) == 0 {
			c.owners = nil
		}
	}
}

// Measures how long one partition takes no write, or answers no read, for a client that avoids faulty nodes.
func probe(partition int, done *sync.WaitGroup) {
	defer done.Done()
	key := ""
	for i := 0; slotOf(key)**partitions/16384 != partition || key == ""; i++ {
		key = fmt.Sprint("probe", i)
	}
	c := &client{patience: time.Second, conns: map[string]*conn{}}
	address, last, why := somePeer(true).address, now(), map[string]int{}
	report := func() {
		if now()-last > 2e6 {
			book.Lock()
			book.waits = append(book.waits, []any{clock(last), clock(now()), partition, why})
			book.Unlock()
		}
		last, why = now(), map[string]int{}
	}
	for turn := 0; !stopped.Load(); time.Sleep(25 * time.Millisecond) {
		r, err := reply{}, errors.New("no connection")
		if n := c.connect(address); n != nil && turn%2 == 0 {
			r, err = n.call(c.patience, "SET", key, turn)
			if err == nil && bytes.HasPrefix(r.text, []byte("OOM")) {
				r, err = n.call(c.patience, "SET", key, turn, "PXAT", 1) // A delete, which a full pool must take.
			}
		} else if n != nil {
			r, err = n.call(c.patience, "GET", key)
		}
		if err == nil && r.kind != '-' {
			report()
			turn++
			time.Sleep(50 * time.Millisecond)
			continue
		}
		text := string(r.text)
		if err != nil {
			text = map[bool]string{true: "timed out", false: "closed"}[os.IsTimeout(err)]
		}
		why[address+" "+text]++
		c.drop(address)
		address = somePeer(true).address
		if f := strings.Fields(text); f[0] == "MOVED" {
			for _, p := range *peers.Load() {
				if p.address == f[2] && p.healthy {
					address = p.address
				}
			}
		}
	}
	report()
}

// Sends one request for each group through an any-key port, until it is served. Returns how many never were.
func sweep(groups []*group, patience time.Duration, verbs ...verb) int {
	c := &client{id: 63, kind: "sweep", patience: 5 * time.Second, conns: map[string]*conn{}}
	for end := time.Now().Add(patience); len(groups) > 0 && time.Now().Before(end); {
		batch := groups[:min(len(groups), 100)]
		n := c.connect(somePeer(true).anyKey)
		if n == nil {
			time.Sleep(50 * time.Millisecond)
			continue
		}
		out := &bytes.Buffer{}
		var all []request
		for _, g := range batch {
			all = append(all, g.request(out, 'm', verbs...))
		}
		if !c.exchange(n, out, all) {
			time.Sleep(60 * time.Millisecond)
		}
		groups = groups[len(batch):len(groups):len(groups)]
		for _, q := range all {
			if q.o.refused || q.o.ret == never {
				groups = append(groups, q.g)
			}
		}
	}
	return len(groups)
}

func main() {
	flag.Int64Var(&late, "late", late, "how many ms after its deadline a key may be served")
	flag.Int64Var(&early, "early", early, "how many ms before its deadline a key may vanish")
	flag.IntVar(&largest, "largest", largest, "the most bytes that the pool takes in a value")
	flag.Func("gateway", "a gateway's address; may be repeated", func(address string) error {
		gateways = append(gateways, address)
		return nil
	})
	flag.Parse()
	if *cross && *haste < shortestTimeOut {
		log.Fatalf("-cross needs a -haste of %v or more", shortestTimeOut)
	}
	rand.Read(noise)
	if pem, err := os.ReadFile(*folder + "/tls/ca.pem"); err == nil {
		trust = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "tenure"}
		trust.RootCAs.AppendCertsFromPEM(pem)
	}
	book.errors = map[string]*tally{}
	readPeers()
	current = make([]atomic.Pointer[group], *groupCount)
	for i := range current {
		current[i].Store(newGroup())
	}
	go func() {
		for range time.Tick(20 * time.Millisecond) {
			readPeers()
			if _, err := os.Stat(*folder + "/stop"); err == nil || now()-began > int64(*seconds)*1e6 {
				stopped.Store(true)
			}
		}
	}()
	unloaded := sweep(book.groups, 12*time.Second, vMset, vIncr, vHset)
	os.WriteFile(*folder+"/loaded", nil, 0o644)
	var done sync.WaitGroup
	for i := 0; i < *partitions; i++ {
		done.Add(1)
		go probe(i, &done)
	}
	from := strings.Split(*sources, ",")
	hotLog, _ = os.Create(*folder + "/hot")
	for i := 0; i < *flooders; i++ {
		done.Add(1)
		go flood(i, from[i%len(from)], &done)
	}
	for i := 0; i < min(*clients, 60); i++ {
		c := &client{id: uint8(i), kind: []string{"cluster", "any-key", "cluster", "loyal", "any-key"}[i%5], resp3: i%2 == 1, source: from[i%len(from)], conns: map[string]*conn{}}
		c.patience = []time.Duration{12 * time.Second, *haste, 4 * time.Second}[i%3]
		if c.kind == "loyal" {
			c.patience = 12 * time.Second
		} else if i%5 == 4 && len(gateways) > 0 {
			c.kind = "gateway"
		}
		done.Add(1)
		go func() {
			defer done.Done()
			for !stopped.Load() {
				c.round()
				time.Sleep(*pause)
			}
		}()
	}
	done.Wait()
	unread := sweep(book.groups, 25*time.Second, vMget, vGetC, vHmget)
	os.WriteFile(*folder+"/swept", nil, 0o644)

	verdicts, served, unknown := map[string]int{}, 0, 0
	details, _ := os.Create(*folder + "/details")
	fmt.Fprintf(details, "times count from %.3f\n", clock(began))
	work := make(chan *group)
	for i := 0; i < 4; i++ {
		done.Add(1)
		go func() {
			defer done.Done()
			for g := range work {
				verdict, at, ops := judge(g.ops)
				book.Lock()
				if verdicts[verdict]++; verdict != "ok" && verdicts[verdict] <= 100 {
					fmt.Fprintf(details, "%s: %s, slot %d\n%s", verdict, g.tag, g.slot, explain(g.ops, at, ops))
				}
				served += len(ops)
				unknown += int(g.unknown.Load())
				book.Unlock()
			}
		}()
	}
	for _, g := range book.groups {
		work <- g
	}
	close(work)
	done.Wait()
	for _, text := range book.order[:min(len(book.order), 20)] {
		fmt.Fprintln(details, "served behind a refusal:", text)
	}
	json.NewEncoder(os.Stdout).Encode(map[string]any{"began": clock(began), "requests": served, "unknown": unknown, "abandoned": abandoned.Load(), "groups": verdicts, "unloaded": unloaded,
		"unread": unread, "hot_wrong": hotWrong.Load(), "hot": []int64{hotReads.Load(), hotAcked.Load(), hotSeen.Load(), hotSent.Load()}, "behind_refusal": len(book.order), "errors": book.errors, "waits": book.waits})
}
