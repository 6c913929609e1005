// Runs `GET key` and `SET key value` lines through go-redis. Usage: go-redis-driver HOST:PORT default|tuned
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

func main() {
	logging.Disable()
	options, isTuned := redis.ClusterOptions{Addrs: os.Args[1:2]}, os.Args[2] == "tuned"
	if isTuned {
		options.DialTimeout, options.ReadTimeout = 200*time.Millisecond, 200*time.Millisecond
	}
	client := redis.NewClusterClient(&options)
	if isTuned {
		go func() {
			for range time.Tick(time.Second) {
				client.ReloadState(context.Background())
			}
		}()
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		run(client, strings.Fields(lines.Text()))
	}
}

func run(client *redis.ClusterClient, words []string) {
	var answer string
	var err error
	if words[0] == "GET" {
		answer, err = client.Get(context.Background(), words[1]).Result()
	} else {
		answer, err = client.Set(context.Background(), words[1], words[2], 0).Result()
	}
	if err != nil {
		answer = fmt.Sprintf("! %q", err)
	}
	fmt.Println(answer)
}
