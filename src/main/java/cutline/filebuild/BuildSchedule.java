package cutline.filebuild;

/** Decides which stretches a member builds, and in what order. */
interface BuildSchedule {
    /** Returns once {@code receiver} misses none. It is called for each batch of collections, and again after a fault. */
    void complete(BuildContext context, StretchBuilder builder, Receiver receiver);
}
