package cutline.filebuild;

/** Decides which stretches a member builds, and in what order. */
interface BuildSchedule {
    /** All of them, in the plan's order. */
    BuildSchedule ALONE = (builder, receiver) -> builder.build(receiver.missing(), receiver);

    /** Returns once {@code receiver} misses none. It is called for each batch of collections, and again after a fault. */
    void complete(StretchBuilder builder, Receiver receiver);
}
