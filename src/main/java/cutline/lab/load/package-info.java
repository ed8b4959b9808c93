/** Seeded data and traffic for Tollmere Logistics, the example user. */
@NullMarked
package cutline.lab.load;

import org.jspecify.annotations.NullMarked;
