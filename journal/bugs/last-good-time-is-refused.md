# A last good time could not be restored

A model that wrote none of the code found this.

**How it showed.** For a collection that a mistaken restore had replaced, `restore` refused the time that `changes` gave.

**Cause.** It was always the tick before the event, which here lay in the restore's dirty span.

**Fix.** It is the collection's last restorable time before the event, and is marked if that is earlier than the tick before.

**Test.** `SearchIT.theLastGoodTimeOfWhatARestoreReplacedCanBeRestored`.
