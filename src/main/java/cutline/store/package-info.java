/**
 * The object store: immutable objects, created only if absent.
 * Start with {@link cutline.store.ObjectStore}. Each {@link cutline.store.Scheme} has one client, such as
 * {@link cutline.store.S3Store}, and {@link cutline.store.Stores} wraps them all alike: counting, pacing and encryption.
 */
@NullMarked
package cutline.store;

import org.jspecify.annotations.NullMarked;
