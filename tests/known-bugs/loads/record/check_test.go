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
		if got, _, _ := check([]*op{unknown, read, increment(31, 60, 3, rInt(2))}, true); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
