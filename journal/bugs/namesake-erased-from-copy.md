# `restore --from` a copy left out a namesake's document

Found by a model that wrote none of the code.

- **How it showed.** A kept backup's collection was dropped, and an unrelated one took its name and was renamed. After `forget` there, the copy's kept backup lacked the document with that id.
- **Cause and fix.** Those of [the erased document that came back](erased-returns-from-other-kept-backup.md): `ErasuresElsewhere` did not read the recorded drops.
- **Test.** `ErasuresElsewhereTest.aNamesEarlierUserWhoseDropIsOnRecordIsAnother` guards the outcome. The finder's case passes.
