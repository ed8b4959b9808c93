/**
 * The object store: immutable objects, created only if absent.
 * Start with {@link cutline.store.ObjectStore}. {@link cutline.store.S3Store} is the real one, and
 * {@link cutline.store.Stores} wraps it in {@link cutline.store.PacedStore}, encryption and the rest.
 */
@NullMarked
package cutline.store;

import org.jspecify.annotations.NullMarked;
