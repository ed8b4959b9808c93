package cutline.control;

/** A restore has changed live data and has not finished. Backups are refused until one does. */
public record DirtyMark(String operation, String description) {}
