# The previous version was freed while a client used it

Found by testers of recorded histories and of the control plane. It was retired while all nodes reloaded after a
restart, and while its only client used a server that was cut off from etcd.

**Cause.** Routers counted answers and not requests. A server without a lease has no report, and answers from its own
replicas, so no other node saw the use.

**Fix.** A request counts whatever its outcome. A router also names the version in a ping to three of its holders, which
report that. The version is not idle while a shard has only loading replicas, because routers are then not ready.
Treating every silent router as a user would let one keep a version for ever.

**Cost.** Up to 6 pings a second per router thread while the previous version is in use. A node of release 0.2.0 ignores
them.

**Test.** `PreviousVersionUseTest`, `QueryServerTest.PingThatNamesAManifestCountsAsItsUse` and
`RetentionTest.VersionIsNotIdleWhileItsReplicasLoadAfterARestart`.
