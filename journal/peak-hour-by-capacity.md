# The peak hour after the bug fixes, and with work placed by capacity

## The questions for separate machines

1. The fixes since `f977f71b` changed the log, the memory accounting, the routers' positions and the search's check. What do they cost in the peak hour,
   and where does the time go now?
2. What do the changes for speed gain there, on the same hosts, and what does the capacity gate predict against what each phase carries?
3. With 45M items and 10,000 changes a second for 20 minutes, do a rollout, a leader's loss, a rolling restart and a write of 1 GiB lose no write,
   fail no query and keep answers fresh?

One machine has neither the rate nor the network, and no cluster under 24 servers gives a node both its share of the catalog and its rate.
