/**
 * Reads and changes what a cluster holds besides documents: collections, indexes, views, zones, scripts and accounts, a class
 * for each. Start with {@link cutline.restore.schema.LiveCatalog} and {@link cutline.restore.schema.Indexes}.
 */
@NullMarked
package cutline.restore.schema;

import org.jspecify.annotations.NullMarked;
