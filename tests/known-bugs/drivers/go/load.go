// load ADDRESS default|tuned|anykey WORKERS TAGS KINDS: prints one line per anomaly, and totals when its input closes.
package main

import (
	"context"
	"fmt"
	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"io"
	"math/rand"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var ctx = context.Background()
var stop atomic.Bool

func say(kind, what string, a ...any) {
	fmt.Printf("%.3f\t%s\t%s\t%s\n", float64(time.Now().UnixMilli())/1000, kind, what, fmt.Sprint(a...))
}

type book struct {
	kind   string
	lo, hi map[string]int64
}

func (b *book) saw(k string, v int64, err error) {
	if err != nil {
		b.hi[k] += 8
		return
	}
	if v <= b.lo[k] {
		say(b.kind, "LOST_OR_REORDERED", k, " got ", v, " after ", b.lo[k])
	} else if v > b.hi[k]+1 {
		say(b.kind, "TWICE", k, " got ", v, " after ", b.hi[k])
	}
	b.lo[k], b.hi[k] = v, v
}
func main() {
	logging.Disable()
	var c redis.UniversalClient
	var cc *redis.ClusterClient
	if os.Args[2] == "anykey" {
		c = redis.NewClient(&redis.Options{Addr: os.Args[1]})
	} else {
		o := redis.ClusterOptions{Addrs: os.Args[1:2]}
		if os.Args[2] == "tuned" {
			o.DialTimeout, o.ReadTimeout = 200*time.Millisecond, 200*time.Millisecond
		}
		if os.Args[2] == "latency" {
			o.RouteByLatency = true
			o.Protocol = 2
		}
		cc = redis.NewClusterClient(&o)
		c = cc
		if os.Args[2] == "tuned" {
			go func() {
				for range time.Tick(time.Second) {
					cc.ReloadState(ctx)
				}
			}()
		}
	}
	n, _ := strconv.Atoi(os.Args[3])
	tags, _ := strconv.Atoi(os.Args[4])
	me := os.Getpid()
	script := redis.NewScript("return redis.call('incr',KEYS[1])")
	for i := 0; i < 500; i++ {
		if e := c.Set(ctx, fmt.Sprint("fixed:", i), "x", 0).Err(); e != nil {
			panic(e)
		}
	}
	var wg sync.WaitGroup
	for _, kind := range strings.Split(os.Args[5], ",") {
		var total atomic.Int64
		defer func() { say(kind, "total", total.Load()) }()
		for w := 0; w < n && (w == 0 || !strings.Contains(kind, "scan")); w++ {
			wg.Add(1)
			go func() {
				defer wg.Done()
				b := &book{kind, map[string]int64{}, map[string]int64{}}
				key := func() string { return fmt.Sprintf("{t%d}:%s:%d:%d", rand.Intn(tags), kind, me, w) }
				for !stop.Load() {
					t := time.Now()
					var err error
					k := key()
					var v int64
					switch kind {
					case "incr":
						v, err = c.Incr(ctx, k).Result()
						b.saw(k, v, err)
					case "get":
						var s string
						s, err = c.Get(ctx, fmt.Sprint("fixed:", rand.Intn(min(tags, 500)))).Result()
						if err == nil && s != "x" {
							say(kind, "WRONG", s)
						}
					case "reg":
						k = fmt.Sprintf("reg:%d:%d", me, w)
						var g int64
						g, err = c.Get(ctx, k).Int64()
						if err == redis.Nil {
							err = nil
						}
						if err == nil && g < b.lo[k] && b.hi[fmt.Sprint(g)] == 0 {
							say(kind, "WENT_BACK", k, " read ", g, " after ", b.lo[k], " was acknowledged")
						}
						b.hi[k]++
						if err = c.Set(ctx, k, b.hi[k], 0).Err(); err == nil {
							b.lo[k] = b.hi[k]
						} else {
							b.hi[fmt.Sprint(b.hi[k])] = 1
						}
						time.Sleep(3 * time.Millisecond)
					case "script":
						v, err = script.Run(ctx, c, []string{k}).Int64()
						b.saw(k, v, err)
					case "pipe":
						var ks []string
						var rs []*redis.IntCmd
						_, err = c.Pipelined(ctx, func(p redis.Pipeliner) error {
							for i := 0; i < 15; i++ {
								k := key()
								for j := 0; j < 2; j++ {
									ks = append(ks, k)
									rs = append(rs, p.Incr(ctx, k))
								}
							}
							return nil
						})
						for i, r := range rs {
							b.saw(ks[i], r.Val(), r.Err())
						}
					case "tx":
						var x, y *redis.IntCmd
						_, err = c.TxPipelined(ctx, func(p redis.Pipeliner) error { x = p.Incr(ctx, k); y = p.Incr(ctx, k+"b"); return nil })
						if err == nil && x.Val() != y.Val() {
							say(kind, "TORN", x, y)
						}
						e := x.Err()
						if e == nil && err != nil {
							say(kind, "error-but-applied", err)
						}
						b.saw(k, x.Val(), e)
					case "watch":
						k = fmt.Sprintf("{t%d}:shared", rand.Intn(min(tags, 40)))
						var x *redis.IntCmd
						err = c.Watch(ctx, func(tx *redis.Tx) error {
							var e error
							v, e = tx.Get(ctx, k).Int64()
							if e != nil && e != redis.Nil {
								return e
							}
							_, e = tx.TxPipelined(ctx, func(p redis.Pipeliner) error { x = p.Incr(ctx, k); return nil })
							return e
						}, k)
						if err == nil && x.Val() != v+1 {
							say(kind, "UNWATCHED", v, x)
						}
						if err == redis.TxFailedErr {
							err = nil
						}
					case "scan", "cscan":
						seen := map[string]int{}
						var mu sync.Mutex
						one := func(ctx context.Context, m *redis.Client) error {
							it := m.Scan(ctx, 0, "fixed:*", 500).Iterator()
							for it.Next(ctx) {
								mu.Lock()
								seen[it.Val()]++
								mu.Unlock()
							}
							return it.Err()
						}
						if kind == "cscan" {
							cur := "0"
							for {
								var r []any
								r, err = c.Do(ctx, "clusterscan", cur, "match", "fixed:*", "count", 500).Slice()
								if err != nil {
									break
								}
								cur = r[0].(string)
								for _, x := range r[1].([]any) {
									seen[x.(string)]++
									if seen[x.(string)] > 1 {
										say(kind, "DUP", x)
									}
								}
								if cur == "0" {
									break
								}
							}
						} else if cc != nil {
							err = cc.ForEachMaster(ctx, one)
						} else {
							err = one(ctx, c.(*redis.Client))
						}
						if err == nil && len(seen) != 500 {
							say(kind, "MISSED", 500-len(seen))
						}
						time.Sleep(2 * time.Millisecond)
					}
					total.Add(1)
					if err != nil {
						say(kind, "error", err)
						time.Sleep(20 * time.Millisecond)
					}
					if d := time.Since(t); d > 2*time.Second {
						say(kind, "slow", d)
					}
					time.Sleep(time.Millisecond)
				}
			}()
		}
	}
	io.ReadAll(os.Stdin)
	stop.Store(true)
	wg.Wait()
}
