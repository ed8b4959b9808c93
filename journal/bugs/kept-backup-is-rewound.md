# A rewind to a kept backup changed nothing and said done

Found by a model that wrote none of the code.

- **How it showed.** Documents were repaired on a standalone member, a full backup followed, and the floor passed both. A restore of the earlier kept backup rewound 0 documents.
- **Cause.** One large layer still held the log since that backup, so it counted as whole. The seam that showed the repair had expired with the older image.
- **Fix.** `Rewindable` refuses any time below the floor, so `auto` loads.
- **Test.** `RewindableTest`.
