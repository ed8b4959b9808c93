/**
 * Brings back a lost config group. With it went the control tables, so no agent can take part: one command reads the store and
 * the shards, changes neither, and makes a data folder that every new member starts from. Start with {@link
 * cutline.rebuild.config.ConfigPlan}.
 */
@NullMarked
package cutline.rebuild.config;

import org.jspecify.annotations.NullMarked;
