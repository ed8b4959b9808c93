# The API server rejected the fragment in the Kubernetes page

Found by a model that wrote none of the code. It mounted `cutline-state`, which nothing declared, and a claim cannot be added to a StatefulSet that exists.

**Fix.** The page has the claim, and steps that replace the StatefulSet while its pods run.

**Check.** The page's blocks were run as written against conda-forge's `kube-apiserver` and `kube-controller-manager` 1.34.3, with the pods marked ready by hand. The first guess was that a rolling update would follow.
It did not: the controller tried to add the volume to the first running pod, was forbidden, and stopped there. Deleting the pods from the first upwards gave all three both containers. The project has no test of this.
