package cutline.restore.protocol;

import cutline.archive.Group;
import cutline.control.Control;
import cutline.control.Table;
import java.util.List;
import java.util.stream.Stream;

/** Where a restore by files keeps its rows. Whoever ends the restore removes them, as its route may have gone. */
public final class FilesRowIds {
    public static final String PREFIX = "restore/files/";
    public static final String BUILD_REQUEST = "request";
    public static final String SWAP_PLAN = "plan";

    private FilesRowIds() {}

    public static String prefixOf(String operation, Group group) {
        return PREFIX + operation + "/" + group.id() + "/";
    }

    /** Removes every group's rows, except those that a late member builds from. */
    public static void discard(Control control, String operation) {
        List<String> kept = control.lateMembers().stream()
                .map(late -> prefixOf(late.operation(), late.group()))
                .flatMap(prefix -> Stream.of(prefix + BUILD_REQUEST, prefix + SWAP_PLAN))
                .toList();
        for (Table table : List.of(control.table().forDocuments(), control.table())) {
            table.deleteUnder(PREFIX + operation + "/", kept);
        }
    }
}
