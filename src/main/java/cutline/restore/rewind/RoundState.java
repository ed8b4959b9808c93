package cutline.restore.rewind;

/**
 * Where a rewind's leader is in one round. Each move to {@link #SURVEYING} begins the next round.
 *
 * <pre>
 * SURVEYING  -> JUDGING     every collection that was kept still can be
 *            -> SURVEYING   some could not, and have been staged, so the survey is out of date
 * JUDGING    -> SURVEYING   this round has ordered collections to be loaded
 *            -> BLOCKING    an earlier round rewrote among clients, who are still at work, and another would not gain enough
 *            -> CONFIRMING  an earlier round rewrote, and nothing is wrong now
 *            -> WATCHING    something is wrong in the last round, though an earlier one rewrote
 *            -> FAILED      it is the last round, and none got as far as rewriting
 *            -> REWRITING   an earlier leader has begun this round's rewrite
 *            -> QUIETING    otherwise
 * BLOCKING   -> SURVEYING   writes are blocked
 * QUIETING   -> REWRITING   expiry and migrations have stopped
 *            -> SURVEYING   a range moved first, or the server refused, which orders a load
 * REWRITING  -> SURVEYING   every shard has finished, and the migrations that ran meanwhile have ended
 * CONFIRMING -> PROVED      no client has begun an index build
 *            -> SURVEYING   one has, and writes are blocked to abort it; in the last round the rewind fails instead
 * WATCHING   -> OUTRUN      a client is still writing past the block
 *            -> FAILED      none is
 * </pre>
 *
 * <p>The state is not stored. A successor starts the latest round again, and {@link Facts} takes it past what is done.
 */
enum RoundState {
    SURVEYING,
    JUDGING,
    BLOCKING,
    QUIETING,
    REWRITING,
    CONFIRMING,
    WATCHING,
    PROVED,
    /** The rewind is switched, and then denied success. */
    OUTRUN,
    FAILED;

    /** Rounds that end in staging do not count towards it, nor those that go round again among clients. */
    static final int LAST_ROUND = Task.FIRST_BLOCKED_ROUND + 5;

    /** What a round's survey owes to the write block. */
    enum Writes {
        /** They were blocked by its horizon. */
        BLOCKED,
        /** They go on, and no client is known to write to the scope. */
        OPEN,
        /** They went on at its horizon, and must be blocked before the proof. */
        TO_BE_BLOCKED,
        /** They go on, and another round among them would leave much less to do under the block. */
        BEING_OUTRUN
    }

    /** What the restore's rows say of a round whose survey is done. */
    record Facts(
            int round,
            boolean loadOrdered,
            boolean rewrittenEarlier,
            boolean damaged,
            boolean rewriteBegun,
            Writes writes) {
        /** What follows {@link #JUDGING}. */
        RoundState verdict() {
            if (loadOrdered) {
                return SURVEYING;
            }
            if (rewrittenEarlier
                    && !rewriteBegun
                    && (writes == Writes.TO_BE_BLOCKED || (writes == Writes.OPEN && damaged))) {
                return BLOCKING;
            }
            if (rewrittenEarlier && !damaged) {
                return CONFIRMING;
            }
            if (round >= LAST_ROUND) {
                return rewrittenEarlier ? WATCHING : FAILED;
            }
            return rewriteBegun ? REWRITING : QUIETING;
        }
    }

    boolean isFinal() {
        return this == PROVED || this == OUTRUN || this == FAILED;
    }
}
