package cutline.index;

/** The types of value that witnesses have had in each part of an index. */
final class ShownTypes {
    /** Witnesses travel through the control tables. */
    private static final int LARGEST_WITNESS = 16 * 1024;

    private final int[] shown;
    private boolean isSmall;
    private boolean hasShownSort;

    ShownTypes(int parts) {
        shown = new int[parts];
    }

    void startDocument(int length) {
        isSmall = length <= LARGEST_WITNESS;
    }

    /** The document's keys took the {@link ServerSort}. Returns whether that makes it a witness. */
    boolean showSort() {
        boolean isFirst = isSmall && !hasShownSort;
        hasShownSort |= isFirst;
        return isFirst;
    }

    /** Returns whether that makes the document a witness. */
    boolean show(int part, byte type) {
        int bit = 1 << type; // MinKey and MaxKey share the highest.
        if ((shown[part] & bit) != 0 || !isSmall) {
            return false;
        }
        shown[part] |= bit;
        return true;
    }
}
