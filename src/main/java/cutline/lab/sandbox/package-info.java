/**
 * Real MongoDB clusters, stores and agents on one machine, each its own process.
 * Start with {@link cutline.lab.sandbox.Sandbox}, which puts a {@link cutline.lab.sandbox.LocalCluster} and a
 * {@link cutline.lab.sandbox.LocalStore} together.
 */
@NullMarked
package cutline.lab.sandbox;

import org.jspecify.annotations.NullMarked;
