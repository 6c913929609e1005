// go-redis's driver for check_gateway.py.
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

var background = context.Background()

func connect(name string) redis.UniversalClient {
	if os.Args[1] == "cluster" {
		return redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[2:3], ClientName: name})
	}
	return redis.NewClient(&redis.Options{Addr: os.Args[2], ClientName: name})
}

func main() {
	logging.Disable()
	client, watcher := connect(""), connect("watch:batches")
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		manner, commands, _ := strings.Cut(lines.Text(), " ")
		switch replies, err := run(client, watcher, manner, commands); err {
		case nil:
			fmt.Println(replies...)
		case redis.TxFailedErr, redis.Nil:
			fmt.Println("null")
		default:
			fmt.Printf("! %q\n", err)
		}
	}
}

func run(client, watcher redis.UniversalClient, manner, text string) (replies []any, err error) {
	var commands []*redis.Cmd
	for _, command := range strings.Split(text, ";") {
		var words []any
		for _, word := range strings.Fields(command) {
			words = append(words, word)
		}
		commands = append(commands, redis.NewCmd(background, words...))
	}
	queue := func(batch redis.Pipeliner) (err error) {
		for _, command := range commands {
			err = batch.Process(background, command)
		}
		return err
	}
	commit := func(transaction *redis.Tx) error {
		_, err := transaction.TxPipelined(background, queue)
		return err
	}
	switch manner {
	case "one":
		err = client.Process(background, commands[0])
	case "pipeline":
		_, err = client.Pipelined(background, queue)
	case "multi":
		_, err = client.TxPipelined(background, queue)
	case "watch":
		err = watcher.Watch(background, commit, commands[0].Args()[1].(string))
	case "scan":
		keys := client.Scan(background, 0, text, 1000).Iterator()
		for keys.Next(background) {
			replies = append(replies, keys.Val())
		}
		return replies, keys.Err()
	}
	for _, command := range commands {
		replies = append(replies, command.Val())
	}
	return replies, err
}
