/** The independent comparison. It knows MongoDB only as a client does, and uses nothing from the rest of Cutline. */
@NullMarked
package cutline.lab.judge;

import org.jspecify.annotations.NullMarked;
