/**
 * Gives an empty member a whole data folder. A private standalone server makes it beside the member, which stays uninitiated
 * meanwhile and so answers no router. The member is then stopped, takes the files, and starts as part of its replica set. One
 * that misses this is just an empty member, which MongoDB syncs. Start with {@link cutline.rebuild.seed.SeedLoop}.
 */
@NullMarked
package cutline.rebuild.seed;

import org.jspecify.annotations.NullMarked;
