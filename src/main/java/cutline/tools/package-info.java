/** Benchmarks and the tools for clusters on many hosts. They are built into a jar of their own, which no package holds. */
@NullMarked
package cutline.tools;

import org.jspecify.annotations.NullMarked;
