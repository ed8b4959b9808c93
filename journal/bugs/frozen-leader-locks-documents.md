# A frozen leader of `restore --id` kept its documents locked

Found by a model that wrote none of the code.

- **How it showed.** A client's write to one of them waited for 65 to 87 s.
- **Cause.** The next leader tried again until the server timed the first one's transaction out.
- **Fix.** After a second of conflicts, a leader ends Cutline's unprepared transactions in every group, once. So does whoever voids the ticket.
- **Not chosen.** The undo's watch ends whatever has idled for a second. This transaction idles while its undo point waits for a majority.
- **Cost.** The client still waits until the lease has passed on.
- **Test.** `UndoFaultsIT.aFrozenLeaderOfARestoreByIdDoesNotKeepItsDocumentsLocked`.
