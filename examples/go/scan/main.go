// Records a scan with Redigo and reads it back from a follower.
//
// Usage: go mod init scan && go mod tidy && go run . [PRIMARY FOLLOWER]
package main

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/gomodule/redigo/redis"
)

func main() {
	addresses := []string{"127.0.0.1:7400", "127.0.0.1:7401"}
	copy(addresses, os.Args[1:])
	primary := must(redis.Dial("tcp", addresses[0]))
	defer primary.Close()
	follower := must(redis.Dial("tcp", addresses[1]))
	defer follower.Close()

	must(primary.Do("TABLE.CREATE", "parcels", "status", "TEXT", "scan_count", "INT"))

	// A transaction is one command. Its id makes a resend return the first result.
	key := generateID()
	commit := func(commitID string) (int64, error) {
		return redis.Int64(primary.Do("COMMIT", commitID,
			"INSERT", "parcels", key, 1, "status", "accepted",
			"INCR", "parcels", key, "scan_count", 1))
	}
	commitID := generateID()
	lsn := must(commit(commitID))
	fmt.Println("resend returned the same LSN:", must(commit(commitID)) == lsn)

	// Under a new id the INSERT conflicts, and nothing is applied.
	var reply redis.Error
	_, err := commit(generateID())
	if !errors.As(err, &reply) || !strings.HasPrefix(reply.Error(), "CONFLICT") {
		log.Fatalf("expected a conflict, got %v", err)
	}
	fmt.Println("second insert: CONFLICT")

	// MINLSN makes the follower wait for the commit. The reply is [LSN, [[key, version, columns]]].
	read := must(redis.Values(follower.Do("READ", "MINLSN", lsn, "GET", "parcels", key)))
	results := must(redis.Values(read[1], nil))
	row := must(redis.Values(results[0], nil))
	columns := must(redis.StringMap(row[2], nil))
	fmt.Printf("status=%s scan_count=%s\n", columns["status"], columns["scan_count"])
}

func generateID() string {
	id := make([]byte, 16)
	must(rand.Read(id))
	return hex.EncodeToString(id)
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
