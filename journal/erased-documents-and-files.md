# Leaving erased documents out of the files

**Problem.** The log knows a restore by files only as a fill, which says that a collection is its source at T. Files without an erased document would make that false, and later times would have it back.
So one `forget` made the whole collection load.

| Option | Against it |
|---|---|
| Write the document, and delete it after the arm | Its bytes return to every member's disk |
| Let readers of a fill consult the list of erasures | The list grows and expires, and differs between stores. A later `forget` would change what an earlier time held |
| Log a delete for each id, with no change of format | It must come later than the fill, so it needs a second oplog entry and a step that every successor has to know |
| **The fill lists what was left out** | A new field |

The holder fixes the ids in the build request, so every member builds the same files, however late. That row moved to the table that an operator's login cannot read.
The arm takes its list from the same row, because a later holder may know of more erasures.

The list is the fill's first field, which makes it a command that earlier releases do not know. They refuse such a time. Had it come last, they would have ignored it and given the document.
They print an unknown command, so the list holds hashes.

The arm is one oplog entry. So with over 200,000 ids erased since T, their collections are still loaded. `ForgetIT` checks the files and a later time.
