// api ADDRESS: go-redis's typed parsers of server commands, in RESP2 and RESP3.
package main

import (
	"context"
	"fmt"
	"github.com/redis/go-redis/v9"
	"os"
	"time"
)

func main() {
	x := context.Background()
	for _, p := range []int{2, 3} {
		c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[1:2], Protocol: p, ClientName: "me"})
		n, _ := c.MasterForKey(x, "k")
		k := n.Conn()
		for _, r := range []redis.Cmder{c.Command(x), c.CommandList(x, nil), c.CommandGetKeys(x, "get", "a"), c.ClusterShards(x), c.ClusterSlots(x), c.ClusterNodes(x), c.ClusterInfo(x), c.ClusterMyID(x), c.ClusterKeySlot(x, "a"),
			k.ClientInfo(x), k.ClientList(x), k.ClientID(x), k.ClientGetName(x), c.ConfigGet(x, "*"), n.InfoMap(x), c.SlowLogGet(x, -1), c.Time(x), c.DBSize(x), c.ScriptLoad(x, "return 1"), c.ScriptExists(x, "a"), c.ScriptFlush(x), c.ReadOnly(x),
			c.HSet(x, "h", "a", "1.5"), c.HGetAll(x, "h"), c.HIncrByFloat(x, "h", "a", 1), c.HScan(x, "h", 0, "", 0), c.HScanNoValues(x, "h", 0, "", 0), c.HGetDel(x, "h", "a"), c.SetArgs(x, "s", "1", redis.SetArgs{Mode: "nx", TTL: time.Hour}), c.SetNX(x, "s", "1", time.Hour),
			c.ExpireTime(x, "s"), c.PTTL(x, "s"), c.GetEx(x, "s", 0), c.Copy(x, "s", "{s}2", 0, true), c.IncrByFloat(x, "s", 1), c.SetIFEQ(x, "s", "3", "2", 0), c.MSetEX(x, redis.MSetEXArgs{}, "{m}a", "1", "{m}b", "2"), c.ScanType(x, 0, "*", 10, "string"), c.FlushAllAsync(x), c.FlushDB(x)} {
			if r.Err() != nil && r.Err() != redis.Nil {
				fmt.Println(p, r.Args(), r.Err())
			}
		}
		fmt.Println(p, "done")
	}
}
