# 200M items

## The question for separate machines

What fails or slows down when the peak hour's catalog has 200M items: the split build, a node with 25M rows, the rollout at 1.4 times the steady memory,
or the return of an empty node? Three replicas take 213 GB, and two versions in the store 115 GB; one machine has neither. The peak hour's 24 servers are the
fewest with that memory and a margin for the build.
