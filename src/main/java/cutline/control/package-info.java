/** Coordination through the database: settings, the operation lock and leases. Each decision is one conditional write. */
@NullMarked
package cutline.control;

import org.jspecify.annotations.NullMarked;
