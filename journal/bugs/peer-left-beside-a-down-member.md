# With one member down, a finished member left its slow peer

- **How it showed.** It was found by reading. The slow member had to build the rest from the store, while its group waited for it.
- **Cause.** A finished member [puts off its stop for a peer](peers-leave-a-member-that-pulls.md) unless the restore goes on without some member. That member was taken to be the peer, and could be a third that was down.
- **Fix.** The holder's permit also says whether it is waiting for a build. While it is, a member goes on serving.
- **Test.** `FilesSimulation.goOnWithoutAMemberThatIsDown`, in which one of the others is now slow.
