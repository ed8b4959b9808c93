# `promote --time latest` meant the year 2106

Found by a model that wrote none of the code.

- **How it showed.** It was refused, and advised the end of the window's oldest part.
- **Cause.** `promote` skipped `TypedTime.settle`, which gives `latest` its meaning. `Window.nearest` then overflowed, as it took unsigned times for signed ones.
- **Fix.** Both `--latest` and `--time` are settled there, and distances are unsigned.
- **Test.** `WindowTest.aGapLastsUntilTheNextImage`, and a promotion in `StandbyChangesIT`.
