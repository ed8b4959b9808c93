# `status` was green while a restore blocked all writes

Found by a model that wrote none of the code.

- **How it showed.** Writes failed for 40 s, and `status` and the page said that nothing needed attention.
- **Cause.** The block was a finding only if no restore explained it.
- **Fix.** Blocked writes are always a finding, which names the restore if one runs.
- **Test.** `StatusScreenTest.aRestoreThatBlocksWritesComesFirst`.
