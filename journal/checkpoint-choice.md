# Which checkpoint a log starts at

A copy of a running store has every object from before its start, and any subset of the later ones. So a checkpoint may
lack parts, or the entry that announces it, or entries before it. Testers saw one such form in 2 of 30 runs of `cp -r`.

| Option | Result |
|---|---|
| Prescribe the order of the copy | S3 replication has no order, and corruption needs the same fallback. |
| Put the parts into the checkpoint's object | Every checkpoint would rewrite all changes, where a change is now rewritten a logarithmic number of times. |
| Verify digests whenever the log is opened | A change of leader would read the whole checkpoint before the first write. |
| Check sizes at an open, and digests at each read, in `restore` and in `gc` | Chosen. |

A `LogStore` remembers the parts whose digest was wrong, so the cheap check becomes exact for every part that has been
read. A follower that finds such a part asks the leader for it, which makes the leader find it too. The leader copies it
from a node, or builds a new checkpoint from an older one.

Followers still try the announced checkpoint first, because that needs no listing and nodes may hold it while the store
is down. They call `ChooseCheckpoint` after a failed read. A replay cannot change its checkpoint once it has visited a
change, so it then fails, and its repetition uses the new choice.

The fallback broke an assumption of `gc`: that a checkpoint has only parts of its predecessor, and newer ones. If C2 is
incomplete, C3 derives from C1. When the parts of C2 arrive later, C2 replaces parts that C3 uses. `gc` therefore also
keeps the parts of the newest checkpoint, and the leader checks a checkpoint's parts before it announces it.

`restore` shortens the log to its intact start if nobody has a lost part. It refuses if that start is empty, which
happens after `gc`: an empty log would silently drop the blocklist, and another backup may have the part.

A wrong guess: the loader was first given a reference to the history inside a `LogFold`. In an empty fold that refers to
protobuf's default instance, and never advances.
