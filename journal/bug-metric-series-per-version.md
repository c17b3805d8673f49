# Each version made new metric series

**Found by** a tester of the operator's tools. With hourly refreshes, each router added a histogram per hour to Prometheus's index.

**Cause.** Two metrics had the version's name as a label.

**Fix.** Their labels are `alias` and `space`. The cost: two versions of one space are told apart only by the time of the activation.

**Test.** `QueryMonitorTest.RefreshAddsNoSeries`.
