// One watched update by go-redis, for check_watches.py. Usage: go-redis-watch cluster|single HOST:PORT [CLIENT_NAME]
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

func main() {
	logging.Disable()
	ctx := context.Background()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		key, tries := strings.Fields(lines.Text())[1], 0
		options := redis.UniversalOptions{Addrs: os.Args[2:3], IsClusterMode: os.Args[1] == "cluster"}
		options.ClientName = strings.Join(os.Args[3:], "")
		err := redis.NewUniversalClient(&options).Watch(ctx, func(tx *redis.Tx) error {
			// The library may watch anew and call this again, and an application would then read the rival's value.
			if tries++; tries > 1 {
				return redis.TxFailedErr
			}
			fmt.Println("watching")
			lines.Scan()
			_, err := tx.TxPipelined(ctx, func(pipe redis.Pipeliner) error {
				return pipe.Set(ctx, key, "mine", 0).Err()
			})
			return err
		}, key)
		if err != nil {
			fmt.Printf("! %q\n", err)
		} else {
			fmt.Println("committed")
		}
	}
}
