package cutline.cli;

import cutline.cli.input.WrongUsage;
import java.text.Normalizer;

/** A name that a person chooses, and must type again later. */
final class ShortName {
    private static final int LONGEST = 100;

    private ShortName() {}

    static String of(String option, String typed) {
        String name = clean(typed);
        if (name.isEmpty() || name.length() > LONGEST || name.chars().anyMatch(Character::isISOControl)) {
            throw new WrongUsage(option + " takes a name of 1 to " + LONGEST + " characters, on one line");
        }
        return name;
    }

    /** Keyboards differ in how they spell an accent. */
    static String clean(String typed) {
        return Normalizer.normalize(typed.strip(), Normalizer.Form.NFC);
    }
}
