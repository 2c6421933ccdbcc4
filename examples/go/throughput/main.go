// Measures commits and then reads for one second each, on CONCURRENCY connections.
//
// Usage: throughput PRIMARY FOLLOWER CONCURRENCY, after `TABLE.CREATE counters n INT`.
package main

import (
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/gomodule/redigo/redis"
)

func main() {
	concurrency, err := strconv.Atoi(os.Args[3])
	exitOnError(err)
	fmt.Printf("%.0f commits/s\n", measureRate(os.Args[1], concurrency, "COMMIT", func(key int) []any {
		return []any{fmt.Sprint(key, "-", time.Now().UnixNano()), "INCR", "counters", key, "n", 1}
	}))
	fmt.Printf("%.0f reads/s\n", measureRate(os.Args[2], concurrency, "READ", func(key int) []any {
		return []any{"GET", "counters", key}
	}))
}

func measureRate(address string, concurrency int, command string, buildArguments func(int) []any) float64 {
	start, requestCounts := time.Now(), make(chan int)
	for index := 0; index < concurrency; index++ {
		go func(key int) {
			connection, err := redis.Dial("tcp", address)
			exitOnError(err)
			defer connection.Close()
			requestCount := 0
			for ; time.Since(start) < time.Second; requestCount++ {
				_, err := connection.Do(command, buildArguments(key)...)
				exitOnError(err)
			}
			requestCounts <- requestCount
		}(index)
	}
	total := 0
	for index := 0; index < concurrency; index++ {
		total += <-requestCounts
	}
	return float64(total) / time.Since(start).Seconds()
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
