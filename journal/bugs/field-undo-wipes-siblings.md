# `--field address.zip` wiped the whole address

A model that wrote none of the code found this.

**How it showed.** Where `address` had been null, it became null again, with its street and city, and no conflict.

**Cause.** A value that could not be merged by field went back whole, chosen or not. That was meant for arrays.

**Fix.** Null and scalars count as having no fields on the way to a chosen one. Only arrays go back whole. Anything else, such as a repeated name, is listed.

**Test.** Seven rows of `ReversalTest`, and `UndoRulesTest.aFieldInsideASubdocumentNeverTakesItsSiblingsAlong`.
