package cutline.rebuild.config;

import cutline.base.ClusterTime;
import cutline.bson.Fields;
import cutline.past.Name;
import cutline.rebuild.Rebuilds;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The DDL commands that shards have led since the config group's log ends. Whatever is not known to be safe is refused. */
record MissedCommands(List<Witness.Command> all) {
    private static final String CREATE = "createCollection";
    private static final String DROP_DATABASE = "dropDatabase";

    /** All that these leave in the config group follows from the shards' collections and caches. */
    private static final Set<String> MENDED =
            Set.of(CREATE, "dropCollection", DROP_DATABASE, "renameCollection", "collMod", "dropIndexes");

    /** Nothing before these phases has changed the routing, and the shard repeats the one that it is in. */
    private static final Set<String> FIRST_PHASES =
            Set.of("unset", "checkPreconditions", "freezeCollection", "freezeMigrations");

    /** @param trackedSeries the visible names of the time series that have routing, which holds their granularity */
    void requireMendable(Set<String> trackedSeries) {
        for (Witness.Command command : all) {
            if (!command.hasEnded() && !canGoOn(command)) {
                throw Rebuilds.beyondRebuild("the cluster was in the middle of " + command.describe());
            }
            boolean changesSeries = command.kind().equals("collMod") && trackedSeries.contains(visible(command));
            if (command.hasEnded() && (changesSeries || !MENDED.contains(command.kind()))) {
                throw Rebuilds.beyondRebuild(command.describe() + " ended after the config group's log does");
            }
        }
    }

    boolean hasEndedOn(String namespace) {
        return on(namespace).anyMatch(Witness.Command::hasEnded);
    }

    boolean isRunningOn(String namespace) {
        return on(namespace).anyMatch(command -> !command.hasEnded());
    }

    boolean droppedDatabase(String db, ClusterTime createdAt) {
        return all.stream()
                .anyMatch(command -> command.hasEnded()
                        && command.kind().equals(DROP_DATABASE)
                        && command.namespace().equals(db)
                        && command.time().isAfter(createdAt));
    }

    /** Whether it succeeded is not known. */
    boolean askedToShard(String namespace) {
        return on(namespace)
                .anyMatch(command -> command.hasEnded()
                        && command.kind().equals(CREATE)
                        && command.row().containsKey("shardKey")
                        && !Fields.flag(command.row(), "unsplittable", false));
    }

    private Stream<Witness.Command> on(String namespace) {
        String name = Name.parse(namespace).visible().toString();
        return all.stream().filter(command -> visible(command).equals(name));
    }

    private static String visible(Witness.Command command) {
        return command.namespace().contains(".")
                ? Name.parse(command.namespace()).visible().toString()
                : command.namespace();
    }

    /** A client's first insert into a collection starts one that has no routing, and dropping a database is all one phase. */
    private static boolean canGoOn(Witness.Command command) {
        boolean hasNoRouting = command.kind().equals(CREATE)
                && Fields.flag(command.row(), "unsplittable", false)
                && !command.row().containsKey("dataShard")
                && !Fields.flag(command.row(), "registerExistingCollectionInGlobalCatalog", false);
        return hasNoRouting
                || command.kind().equals(DROP_DATABASE)
                || !command.row().isString("phase")
                || FIRST_PHASES.contains(Fields.text(command.row(), "phase"));
    }
}
