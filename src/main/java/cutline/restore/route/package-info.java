/**
 * What every route shares on a real cluster. A route is given a {@link cutline.restore.route.RestoreContext}, and the
 * leader acts through {@link cutline.restore.route.MongoTarget}.
 */
@NullMarked
package cutline.restore.route;

import org.jspecify.annotations.NullMarked;
