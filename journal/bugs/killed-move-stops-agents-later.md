# A killed `init --store` stopped each agent at its next restart

Found by a model that wrote none of the code.

- **How it showed.** The cluster went on with its old store and looked healthy. An agent that restarted, perhaps weeks later, found that store unapproved.
- **Cause.** `init` replaced the one approval, and only then wrote the settings. Running agents remember an approval.
- **Fix.** The store in use stays approved beside the new one until the settings name that. Then `init`, or within 5 s an agent, ends its approval.
- **Test.** `StoreApprovalTest.aMoveThatIsCutShortLeavesTheStoreInUseApproved`.
