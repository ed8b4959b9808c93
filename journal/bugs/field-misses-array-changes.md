# `--field` missed changes inside arrays

A model that wrote none of the code found this.

**How it showed.** A flag that passed from one element to another, or a field named `2026` inside an element, counted as unchanged. `undo` left the damage.

**Cause.** Values were compared as a flat list without their places, and digits were taken only as a position.

**Fix.** Each value is compared with the positions that lead to it, and digits are a name too, as in a filter.

**Test.** `FieldPathTest`.
