package cutline.checker.record;

import java.util.List;

/** The server's own full check of one member's collection against its indexes. */
public record Validation(String member, String namespace, List<String> errors) {}
