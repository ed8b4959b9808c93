# `forget` took the id of a live document

Found by a model that wrote none of the code.

- **How it showed.** For an excluded collection it recorded any id, and a later restore deleted that document.
- **Cause.** It asked only the store, which has no documents of such a collection.
- **Fix.** Where the store cannot tell, it asks the cluster. The `operator` role may read no document, so an agent asks for it, and gets the ids by way of the store. Refusing that role came first, and would have taken away a documented use.
- **Test.** `ForgetIT.theClusterIsAskedAboutAnExcludedCollection`.
