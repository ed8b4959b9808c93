/**
 * Stores of any size and depth that are written without a database, for tests, benchmarks and the start-up cache.
 * Start with {@link cutline.lab.generated.GeneratedStore}.
 */
@NullMarked
package cutline.lab.generated;

import org.jspecify.annotations.NullMarked;
