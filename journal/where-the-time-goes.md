# Where the time goes in the peak hour

## The question for separate machines

On 24 servers of 8 virtual cores, how much of the cores' time is search, routing, the network and waiting, and which stage makes the slowest 1% of
the queries late? One machine of 32 cores has neither the rate nor the network, and no smaller cluster gives a node both its share of the catalog and its rate.
