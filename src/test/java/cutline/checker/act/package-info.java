/** Database clients and operators. They record what they send and get back, and judge nothing. */
@NullMarked
package cutline.checker.act;

import org.jspecify.annotations.NullMarked;
