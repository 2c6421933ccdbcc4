// Counts the scans of the parcels on standard input, once each, across failovers. Uses go-redis.
//
// Usage: go mod init scans && go mod tidy && echo SP1 | go run . HOST:PORT...
//
// A secured cluster needs WAYBILL_TLS_CA, the path of its CA certificate, and WAYBILL_PASSWORD.
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log"
	"os"
	"regexp"
	"time"

	"github.com/redis/go-redis/v9"
)

var transientReply = regexp.MustCompile(`^(UNKNOWN|TRYAGAIN|LOADING|READONLY) `)

// executeWithResend sends the same command until it is answered. The id of a commit makes that safe.
func executeWithResend(node *redis.Client, command ...any) any {
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		result, err := node.Do(context.Background(), command...).Result()
		if err == nil {
			return result
		}
		// redis.Nil comes from a node that knows no primary.
		var reply redis.Error
		isFinal := errors.As(err, &reply) && reply != redis.Nil && !transientReply.MatchString(reply.Error())
		if isFinal || time.Now().After(deadline) {
			log.Fatal(err)
		}
	}
}

// loadTLSConfig returns nil, which disables TLS, if WAYBILL_TLS_CA is not set.
func loadTLSConfig() *tls.Config {
	caPath := os.Getenv("WAYBILL_TLS_CA")
	if caPath == "" {
		return nil
	}
	certificates, err := os.ReadFile(caPath)
	if err != nil {
		log.Fatal(err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(certificates) {
		log.Fatalf("WAYBILL_TLS_CA=%s contains no PEM certificate", caPath)
	}
	return &tls.Config{RootCAs: roots}
}

func connect(readsFromFollowers bool) *redis.Client {
	return redis.NewFailoverClient(&redis.FailoverOptions{
		MasterName:       "waybill",
		SentinelAddrs:    os.Args[1:],
		Password:         os.Getenv("WAYBILL_PASSWORD"),
		SentinelPassword: os.Getenv("WAYBILL_PASSWORD"),
		TLSConfig:        loadTLSConfig(),
		ReplicaOnly:      readsFromFollowers,
		ReadTimeout:      2 * time.Second,
		// The defaults would repeat each request to a node that is down before asking the next.
		MaxRetries:    -1,
		DialerRetries: 1,
	})
}

func main() {
	primary, follower := connect(false), connect(true)
	executeWithResend(primary, "TABLE.CREATE", "scans", "count", "INT")
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		key := lines.Text()
		lsn := executeWithResend(primary, "COMMIT", rand.Text(), "INCR", "scans", key, "count", 1)
		reply := executeWithResend(follower, "READ", "MINLSN", lsn, "GET", "scans", key).([]any)
		row := reply[1].([]any)[0].([]any)
		fmt.Println(key, row[2].(map[any]any)["count"])
	}
}
