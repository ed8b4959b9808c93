# Moving to a copy whose last run was cut short lost history

Found by a model that wrote none of the code.

- **How it showed.** Times that the oplogs held were withdrawn as damaged, and groups were copied again and again.
- **Cause.** A run writes the layers before the log. Between the two, the layers count links whose numbers the agents then used again. Slots that the run had filled also looked like a rival holder's.
- **Fix.** A cluster that moves in finishes the run and skips its slots; see the [fence of a copy](../copy-fence.md). A copy that an earlier release left cut short needs one whole run first.
- **Test.** `StoreCopyTest.aCopyWhoseRunWasKilledAtAnyWriteCanBeMovedTo`.
