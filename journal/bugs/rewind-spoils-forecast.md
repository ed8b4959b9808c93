# A rewind spoilt the forecast for files

Found by a model that wrote none of the code. After two rewinds, a restore by files that took 50 s was forecast at 2 s, so `auto` could take the slower route.

**Cause.** `Calibration` lent one route's corrections to any route that had not run, on the guess that slow machines are slow at everything. Most of a route's error is its own model's.

**Fix.** A route goes only by its own restores. Slow machines are [measured](../measured-hardware.md) instead.

**Test.** `CalibrationTest.aRouteGoesOnlyByItsOwnRestores`, which replaces one that asserted the lending.
