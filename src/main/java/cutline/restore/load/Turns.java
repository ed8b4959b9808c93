package cutline.restore.load;

/**
 * Which collections may be filled, and which indexed and read back, at one time. Large ones take turns, as a few use all of a server
 * and much of the agent's memory. Small ones mostly wait for replies, so they never queue.
 */
record Turns(boolean isSmall, Permits filling, Permits finishing) {
    static final long SMALL_BYTES = 4 << 20;
    static final Turns OF_SMALL = new Turns(true, new Permits(Integer.MAX_VALUE), new Permits(Integer.MAX_VALUE));

    private static final int LARGE_AT_ONCE = 3;

    static Turns ofLarge() {
        return new Turns(false, new Permits(LARGE_AT_ONCE), new Permits(LARGE_AT_ONCE));
    }
}
