/**
 * Whether a store's history is this cluster's. It is if the leading group has the recorded id, one of the recorded
 * hosts, and the last entry of the stored log in its oplog. Tokens prove nothing here: a copy of the cluster has the
 * lease table too.
 */
@NullMarked
package cutline.owner;

import org.jspecify.annotations.NullMarked;
