// steps ADDRESS cluster|anykey|tuned: go-redis with its defaults, or the manual's tuning. Lines: set K V, get K, incr K, tx K, watch K, pipe READKEY COUNTER.
package main

import (
	"bufio"
	"context"
	"fmt"
	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"os"
	"strings"
	"time"
)

func main() {
	logging.Disable()
	ctx := context.Background()
	var c redis.UniversalClient
	if os.Args[2] == "anykey" {
		c = redis.NewClient(&redis.Options{Addr: os.Args[1]})
	} else if os.Args[2] == "tuned" {
		t := 200 * time.Millisecond
		cc := redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[1:2], DialTimeout: t, ReadTimeout: t})
		c = cc
		go func() {
			for range time.Tick(time.Second) {
				cc.ReloadState(ctx)
			}
		}()
	} else {
		c = redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[1:2]})
	}
	for l := bufio.NewScanner(os.Stdin); l.Scan(); {
		w := strings.Fields(l.Text())
		var err error
		var n *redis.IntCmd = redis.NewIntResult(0, nil)
		incr := func(p redis.Pipeliner) error { n = p.Incr(ctx, w[len(w)-1]); return nil }
		switch w[0] {
		case "get":
			n = redis.NewIntResult(c.Get(ctx, w[1]).Int64())
			err = n.Err()
		case "warm":
			done := make(chan bool)
			for i := 0; i < 12; i++ {
				go func() {
					for j := 0; j < 20; j++ {
						c.Set(ctx, w[1], 0, 0)
					}
					done <- true
				}()
			}
			for i := 0; i < 12; i++ {
				<-done
			}
		case "set":
			err = c.Set(ctx, w[1], w[2], 0).Err()
		case "incr":
			n = c.Incr(ctx, w[1])
			err = n.Err()
		case "tx":
			_, err = c.TxPipelined(ctx, incr)
		case "watch":
			err = c.Watch(ctx, func(tx *redis.Tx) error { _, e := tx.TxPipelined(ctx, incr); return e }, w[1])
		case "pipe":
			_, err = c.Pipelined(ctx, func(p redis.Pipeliner) error { p.Get(ctx, w[1]); return incr(p) })
		}
		if err != nil && err != redis.Nil {
			fmt.Println("error", n.Val(), err)
		} else {
			fmt.Println("ok", n.Val())
		}
	}
}
