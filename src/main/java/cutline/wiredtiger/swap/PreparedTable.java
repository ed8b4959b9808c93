package cutline.wiredtiger.swap;

import java.nio.file.Path;

/** A finished table file, somewhere within the data folder. A swap moves it away. */
public record PreparedTable(Path file, String checkpoint) {}
