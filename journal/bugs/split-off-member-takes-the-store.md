# A member that was split off locked its group out of the store

Found by a full run of the tests.

- **How it showed.** In `CopiedClusterIT`, the real group's backup was refused as that of a copy.
- **Cause.** Worked out from the code and that message. The split-off member's agent woke, and judged the store before its loop had noticed the split. It shared a host and the whole stored log, so it recorded its one host as the owner's.
- **Fix.** Before a host is dropped from that record, the agent asks whether its member was split off.
- **Test.** `OwnerWatchTest`.
