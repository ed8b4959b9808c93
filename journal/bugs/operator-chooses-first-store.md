# An operator could choose the store before the first agent had started

Found by a model that wrote none of the code, by reading the manual.

**Cause.** So that an upgrade from 0.1.0 needed no step, a cluster with no approval allowed any store, and its first agent approved the one in the settings. An `operator` login can write those.

**Fix.** With logins, only `init` approves. Without them there is no lesser login to guard against, so the first agent still does.

**Cost.** A cluster with logins that comes straight from 0.1.0 has to repeat `init --store`.

**Test.** `StoreApprovalTest`.

Believing a store that already holds this cluster's history would spare that step, but an operator can write such a history into a bucket of its own.
