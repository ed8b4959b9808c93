package cutline.wiredtiger.swap;

/** @param formatVersion the server's number for the layout of these entries */
public record PreparedIndex(PreparedTable table, int formatVersion) {}
