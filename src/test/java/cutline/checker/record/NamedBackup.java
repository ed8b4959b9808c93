package cutline.checker.record;

/** A backup with a label, what two commands said of it, and a restore of it that lacked the cluster's name. */
public record NamedBackup(Picture picture, Command described, Command listed, Command unconfirmed) {}
