package cutline.archive;

import cutline.chain.StoredForm;
import cutline.run.RunRef;
import java.util.List;

/** The runs of a base or a layer. It is an object of its own because it grows with the data. */
public record Manifest(List<RunRef> runs) {
    public static final StoredForm<Manifest> FORM = StoredForm.of(Manifest.class);
}
