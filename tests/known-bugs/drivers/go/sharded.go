// sharded ADDRESS: go-redis's side of bugs/sharded_message_comes_twice.py.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"github.com/redis/go-redis/v9"
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

func main() {
	ctx := context.Background()
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[1:2]})
	heard, counts := make([]atomic.Int32, 24), []int32{}
	for n := range heard {
		subscription := client.SSubscribe(ctx, strconv.Itoa(n))
		if _, err := subscription.Receive(ctx); err != nil {
			panic(err)
		}
		go func(count *atomic.Int32) {
			for range subscription.Channel() {
				count.Add(1)
			}
		}(&heard[n])
	}
	fmt.Println("ready")
	fmt.Scanln()
	for n := range heard {
		client.SPublish(ctx, strconv.Itoa(n), "m")
	}
	time.Sleep(2 * time.Second)
	for n := range heard {
		counts = append(counts, heard[n].Load())
	}
	json.NewEncoder(os.Stdout).Encode(counts)
}
