package cutline.control;

/** Why an agent leaves work to its peers. */
public record AgentFault(Kind kind, String text) {
    /** Its name is stored. */
    public enum Kind {
        /** A call to the cluster's store failed. That is waited out like any outage. */
        STORE_CALL,
        /** The store's address leads this host to another store. */
        OTHER_STORE,
        OTHER
    }

    public static AgentFault other(String text) {
        return new AgentFault(Kind.OTHER, text);
    }
}
