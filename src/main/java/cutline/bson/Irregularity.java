package cutline.bson;

/** What a diff can be {@linkplain Diff#isAmbiguous ambiguous} on, and which diffs can be. */
public final class Irregularity {
    private Irregularity() {}

    /** Whether it repeats a name or misnumbers an array, at any depth. */
    public static boolean isIn(RawDocument document) {
        return !new NameCheck().passes(document.bytes(), document.offset(), document.length());
    }

    /** Whether the diff deletes a field, at any depth. */
    public static boolean deletesField(RawDocument diff) {
        return hasSection(diff, 'd');
    }

    /**
     * A section {@code i} names a new field, or one that a pipeline has moved to the end. The diff does not say which.
     *
     * @param replayable whether {@code applyOps} may have sent the diff */
    public static boolean canMakeAmbiguous(RawDocument diff, boolean replayable) {
        return replayable || deletesField(diff) || hasSection(diff, 'i') || changesArray(diff);
    }

    public static boolean changesArray(RawDocument diff) {
        return hasSection(diff, 'a');
    }

    private static boolean hasSection(RawDocument diff, char wanted) {
        for (Field section : diff) {
            byte kind = section.bytes()[section.start() + 1];
            if (kind == wanted
                    || (kind == 's' && section.type().isContainer() && hasSection(section.document(), wanted))) {
                return true;
            }
        }
        return false;
    }
}
