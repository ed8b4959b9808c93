# An index with decimal bounds failed the load

Found by a model that wrote none of the code.

**How it showed.** A `2d` index had `min` as a negative Decimal128. The load blamed a client for changing staging.

**Cause.** The server keeps the bound, but `listIndexes` shows it as the smallest positive double.

**Fix.** A decimal bound is not compared with the listing. Converting it to a double first would have changed the stored definition.

**Test.** `PartialRestoreIT.restoresAnIndexWhoseBoundsAreDecimals`.
