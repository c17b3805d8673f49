# Journal

One entry per design decision: the problem, each option with its numbers, what failed, and why one was chosen. An entry
describes the code of its time; [the manual](../README.md#documentation) describes the present.

## Design and process

- [Architecture](architecture.md)
- [The baseline against the current version](baseline.md)
- [Measurements of release 0.2.0](measurements-0.2.0.md)
- [Peak hour on separate machines](peak-hour.md)
- [Comparing with Faiss and Redis](peer-comparison.md)
- [Fault audit](fault-audit.md)
- [The cluster simulation](simulation.md)
- [The time of CI](ci-time.md)
- [A generator as hard as trained embeddings](trained-generator.md)

## Indexes

- [The exact scan](exact-scan.md)
- [Recall for every kind of request](ivf-calibration.md)
- [Two codes per `ivf` row](ivf-codes.md)
- [Choosing the effort of an ivf query](ivf-format1-calibration.md)
- [The codes and the scan of ivf](ivf-format1-codes.md)
- [How ivf divides the catalog](ivf-format1-partitioning.md)
- [The layout and the scan of `ivf` lists](ivf-layout.md)
- [How ivf divides trained embeddings](ivf-partitioning.md)
- [Ranking cells and predicting their hits](ivf-planning.md)
- [One `ivf` search](ivf-search.md)
- [The segment format](segment-format.md)
- [How vectors are stored](vector-storage.md)
- [String ids, attributes and group limits](catalog-columns.md)
- [Measuring the recall of real queries](live-recall.md)

## Builds and the store

- [One path for each kind of value](input-values.md)
- [Building 45M rows in bounded memory](build-streaming.md)
- [Rebuilding a stored version](rebuild.md)
- [Upserts](upserts.md)
- [Full versions that undo upserts](lost-upserts.md)
- [Verifying a space label](space-check.md)
- [The content gate](content-gate.md)
- [Garbage collection beside builds, rollouts and blocklist updates](garbage-collection.md)
- [The S3 client](s3-store.md)

## Control plane

- [Control-plane state and recovery](control-plane.md)
- [The planner](planner.md)
- [Replica layout](replica-layout.md)
- [Nodes without a zone](default-zone.md)
- [Takedowns](takedowns.md)
- [The launcher: ports, credentials and resuming](launcher.md)

## Nodes

- [Threads of a node](node-threading.md)
- [The memory of replicas on virtual machines](replica-memory.md)
- [Staging beside live queries](staging.md)
- [The warm gate](warm-gate.md)

## Routers and clients

- [One process per host](server.md)
- [The router's gRPC server](grpc-frontend.md)
- [Router-to-node transport](transport.md)
- [Batching in the router](router-batching.md)
- [Replica choice](replica-choice.md)
- [Fan-out and truncation](fan-out.md)
- [Hedging](hedging.md)
- [Admission control in the router](admission-control.md)
- [Wide clusters](wide-clusters.md)
- [Hedging and failover in the C++ client](client-hedging.md)
- [Isolating clients from each other](client-isolation.md)
- [The C++ client's transport](client-transport.md)
- [The Python client](python-client.md)
- [What the interfaces and the blocklist cost](interface-costs.md)
