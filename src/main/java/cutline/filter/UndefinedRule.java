package cutline.filter;

/** Whether a filter's null matches the deprecated value undefined. It is the one thing here that servers differ on. */
enum UndefinedRule {
    IS_NULL,
    IS_NOT_NULL,
    UNKNOWN;

    static UndefinedRule of(String serverVersion) {
        return serverVersion.startsWith("7.") ? IS_NULL : IS_NOT_NULL;
    }

    boolean isNull() {
        if (this == UNKNOWN) {
            throw new UnknownFilter("whether undefined equals null");
        }
        return this == IS_NULL;
    }
}
