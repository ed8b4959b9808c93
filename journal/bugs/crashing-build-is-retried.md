# A build that kept crashing was retried for seven minutes

- **How it showed.** A model that wrote none of the code met a bug in one index's keys. The build began again 46 times, and `status` said that nothing needed attention.
- **Cause.** Any try that was seen a few bytes further than the last counted as progress, though it had saved nothing. No finding looked at a running restore's members. And one index's exception ended the whole process.
- **Fix.** A bug is met once more from the saved progress, and then costs its index, or else its collection. Giving up at the first crash lost: after a chance fault that member's files would differ from the others', and it would need an initial sync.
  A process that dies has two minutes and three tries from its first crash. Only saved work starts that clock anew. Then that member alone is out, and its group loads only if it lacks a majority.
  `status` names a member that has crashed, stalled or lost the store. A bug is named by its class and line, as its message could quote a document.
- **Tests.** The two tests of crashes in `FileBuildTest`, the two in `MemberStepsTest`, and `RunningTest`.
