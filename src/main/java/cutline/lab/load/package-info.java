/**
 * Seeded data and traffic for Tollmere Logistics, the example user.
 * {@link cutline.lab.load.Seeder} fills a cluster, and {@link cutline.lab.load.Traffic} writes to it.
 */
@NullMarked
package cutline.lab.load;

import org.jspecify.annotations.NullMarked;
