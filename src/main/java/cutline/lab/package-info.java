/**
 * The commands for trying Cutline out. An agent needs nothing here or below.
 * Start with {@link cutline.lab.LabCommand} and {@link cutline.lab.SandboxCommand}.
 */
@NullMarked
package cutline.lab;

import org.jspecify.annotations.NullMarked;
