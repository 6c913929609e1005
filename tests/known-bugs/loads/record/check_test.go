package main

import "testing"

func TestAnUnknownWriteLandsOnlyWhileItMay(t *testing.T) {
	for _, c := range []struct {
		until, secondConn int64
		want              string
	}{{0, 2, "ok"}, {35, 2, "ok"}, {20, 2, "wrong"}, {0, 1, "wrong"}} {
		increment := func(call, ret int64, conn int32, reply uint64) *op {
			return &op{cmds: []cmd{{verb: vIncr, n: 1}}, call: call, ret: ret, conn: conn, seq: int32(call), reply: reply, keys: 4, form: 's', writes: true}
		}
		unknown := increment(10, never, 1, 0)
		unknown.until = c.until
		read := &op{cmds: []cmd{{verb: vGetC}}, call: 30, ret: 40, conn: int32(c.secondConn), seq: 30, reply: rNil, keys: 4, form: 's'}
		if got, _, _ := check([]*op{unknown, read, increment(31, 60, 3, rInt(2))}, noLateWrites); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestAnAbandonedWriteMayNotUndoALaterOne(t *testing.T) {
	old, fresh := digest([]byte("old")), digest([]byte("new"))
	for _, c := range []struct {
		name   string
		closed int64
		later  cmd
		reply  uint64
		read   blob
		want   string
	}{
		{"it undoes a SET", 20, cmd{verb: vSet, v: fresh}, rOK, old, "late"},
		{"it undoes a DEL", 20, cmd{verb: vDel}, rInt(0), old, "late"},
		{"it landed in time", 20, cmd{verb: vDel}, rInt(1), blob{}, "ok"},
		{"it never lands", 20, cmd{verb: vSet, v: fresh}, rOK, fresh, "ok"},
		{"its connection stays open", 0, cmd{verb: vSet, v: fresh}, rOK, old, "ok"},
		{"the SET began before the close", 35, cmd{verb: vSet, v: fresh}, rOK, old, "ok"},
		{"the SET is of another key", 20, cmd{verb: vSet, k: 1, v: fresh}, rOK, old, "ok"},
		{"only a read came between", 20, cmd{verb: vGet}, rNil, old, "ok"},
	} {
		givenUp := &op{cmds: []cmd{{verb: vSet, v: old}}, call: 10, ret: never, closed: c.closed, conn: 1, via: "one", keys: 1, form: 's', writes: true}
		later := &op{cmds: []cmd{c.later}, call: 30, ret: 40, conn: 2, client: 1, via: "another", reply: c.reply, keys: c.later.keys(), form: 's', writes: c.later.verb >= vSet}
		read := &op{cmds: []cmd{{verb: vGet}}, call: 50, ret: 60, conn: 3, reply: str{has: c.read.n > 0, n: c.read.n, sum: c.read.sum}.reply(), keys: 1, form: 's'}
		if got, _, _ := judge([]*op{givenUp, later, read}); got != c.want {
			t.Errorf("%s: got %s", c.name, got)
		}
	}
}
