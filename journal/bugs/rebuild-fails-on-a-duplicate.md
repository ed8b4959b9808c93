# A rebuild failed with a bare E11000

- **How it showed.** A model that wrote none of the code found it on a running cluster. It was never released. In the lost seconds a duplicate was deleted and a unique index was built.
  The rebuild failed for a reason that the manual did not list, and gave no next step.
- **Cause.** The index follows the other shards, and the delete is lost.
- **Fix.** Nothing says which document was deleted, so it is refused by name. Only the build can find it, so a member's refusal now reaches the result as one. That also holds for `rebuild --member`, whose listed refusals on the member had ended as failures.
- **Test.** `RebuildRefusalIT`.
