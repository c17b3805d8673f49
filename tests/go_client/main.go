// Searches with the stock gRPC library and the published service config, until its input closes.
// It prints one line for each call: the status code, then the ids.
//
// Usage: go_client SERVICE_CONFIG_PATH ITEM_ID ROUTER_ADDRESS...
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/resolver/manual"
	"google.golang.org/grpc/status"

	lockstepv1 "lockstep/v1"
)

// Below the lease of 4 s, so that a call that waits for a lease to expire fails.
const timeout = 3 * time.Second

func connect(serviceConfig string, addresses []string) (*grpc.ClientConn, error) {
	var state resolver.State
	for _, address := range addresses {
		state.Addresses = append(state.Addresses, resolver.Address{Addr: address})
	}
	routers := manual.NewBuilderWithScheme("lockstep")
	routers.InitialState(state)
	return grpc.Dial("lockstep:///routers", grpc.WithResolvers(routers), grpc.WithInsecure(),
		grpc.WithDefaultServiceConfig(serviceConfig),
		// grpc-go permits no shorter interval.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: time.Second, PermitWithoutStream: true}))
}

func main() {
	serviceConfig, err := os.ReadFile(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	itemID, err := strconv.ParseUint(os.Args[2], 10, 64)
	if err != nil {
		log.Fatal(err)
	}
	connection, err := connect(string(serviceConfig), os.Args[3:])
	if err != nil {
		log.Fatal(err)
	}
	client := lockstepv1.NewSearchServiceClient(connection)
	go func() {
		io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	request := &lockstepv1.SearchRequest{ItemId: &itemID, K: 10, TimeoutMs: uint32(timeout.Milliseconds())}
	for range time.Tick(2 * time.Millisecond) {
		callContext, cancel := context.WithTimeout(context.Background(), timeout)
		response, err := client.Search(callContext, request)
		cancel()
		fmt.Println(status.Code(err), response.GetIds())
	}
}
