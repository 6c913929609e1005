// sweep ADDRESS WORKERS: deletes "old:*" on each master, as go-redis's own example does, beside workers that read other keys.
package main

import (
	"context"
	"fmt"
	"github.com/redis/go-redis/v9"
	"os"
	"strconv"
	"time"
)

func main() {
	ctx := context.Background()
	cluster := redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[1:2]})
	workers, _ := strconv.Atoi(os.Args[2])
	for w := 0; w < workers; w++ {
		go func() {
			for n := w; ; n++ {
				cluster.Get(ctx, fmt.Sprint("other:", n))
				time.Sleep(time.Millisecond)
			}
		}()
	}
	time.Sleep(300 * time.Millisecond)
	fmt.Println(cluster.ForEachMaster(ctx, func(ctx context.Context, node *redis.Client) error {
		keys := node.Scan(ctx, 0, "old:*", 100).Iterator()
		for keys.Next(ctx) {
			if err := node.Del(ctx, keys.Val()).Err(); err != nil {
				return err
			}
		}
		return keys.Err()
	}))
}
