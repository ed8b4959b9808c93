package cutline.checker.rules;

import cutline.checker.record.Command;
import cutline.checker.record.History;
import cutline.checker.record.StoreWrite;
import cutline.checker.record.StoredObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** The fence as the store saw it: who created each link and slot, and what the links say. */
final class FenceRules {
    private static final String LINKS = "/links/";
    private static final Pattern IMAGE_CHAIN = Pattern.compile("(.*)/groups/[^/]+/images/([^/]+)");
    private static final long CLOSING_TOKEN = Long.MAX_VALUE;
    /** The proxy notes an answer a little after the store gave it. */
    private static final Duration NOTING_SLACK = Duration.ofSeconds(2);

    private final Verdict verdict;
    private final Map<String, StoredObject> objects = new HashMap<>();
    private final Map<String, List<StoreWrite>> creations;

    private record Link(String key, BsonDocument body) {
        String chain() {
            return key.substring(0, key.indexOf(LINKS));
        }

        long number(String field) {
            return body.getNumber(field).longValue();
        }

        /** Such a seal closes a chain, or ends the copying into it. */
        boolean opensNoTurn() {
            return isSeal() && body.getString("holder").getValue().isEmpty();
        }

        /** The one seal that may repeat a token: it ends a copy by keeping holders off the slots that were claimed. */
        boolean onlySkipsSlotsAfter(Link before) {
            return opensNoTurn()
                    && number("token") == before.number("token")
                    && number("nextSlot") > before.number("nextSlot");
        }

        boolean isSeal() {
            return body.getBoolean("seal").getValue();
        }

        @Override
        public String toString() {
            return key + " (token " + number("token") + (isSeal() ? ", a seal)" : ")");
        }
    }

    FenceRules(History history, Verdict verdict) {
        this.verdict = verdict;
        history.all(StoredObject.class).forEach(object -> objects.put(object.key(), object));
        creations = history.all(StoreWrite.class).stream()
                .filter(StoreWrite::created)
                .collect(Collectors.groupingBy(StoreWrite::key));
    }

    void check() {
        objects.values().stream()
                .filter(object -> object.key().matches(".*/(groups|outcomes|ledger)/.*"))
                .forEach(this::checkObject);
        objects.values().stream()
                .filter(object -> object.link() != null)
                .map(object -> new Link(object.key(), Objects.requireNonNull(object.link())))
                .sorted(Comparator.comparingLong(link -> link.number("index")))
                .collect(Collectors.groupingBy(Link::chain))
                .values()
                .forEach(this::checkChain);
    }

    private void checkObject(StoredObject object) {
        boolean permanent = object.key().contains("/outcomes/")
                || (object.key().contains("/slots/") && object.bytes() == 0)
                || (object.link() != null && new Link(object.key(), object.link()).isSeal());
        if (object.deleteAsked() == null) {
            List<StoreWrite> accepted = creations.getOrDefault(object.key(), List.of());
            verdict.require(Promise.FENCE, accepted.size() <= 1, () -> "written over: " + accepted);
        } else {
            verdict.require(Promise.FENCE, !permanent, () -> "a seal, plug or outcome was deleted: " + object);
        }
    }

    private void checkChain(List<Link> links) {
        for (int i = 1; i < links.size(); i++) {
            Link before = links.get(i - 1);
            Link link = links.get(i);
            boolean inTurn = link.isSeal()
                    ? link.number("token") > before.number("token") || link.onlySkipsSlotsAfter(before)
                    : link.number("token") == before.number("token")
                            && sameWriter(before.key(), link.key())
                            && !before.opensNoTurn();
            verdict.require(Promise.FENCE, inTurn, () -> told(link) + " follows " + told(before));
            if (!link.isSeal()) {
                checkCommitsOwnSlots(link);
                if (before.isSeal()) {
                    checkPlugged(links.subList(0, i), link);
                }
            }
        }
        Matcher image = IMAGE_CHAIN.matcher(links.getFirst().chain());
        if (image.matches() && objects.containsKey(image.replaceFirst("$1/outcomes/$2"))) {
            checkClosed(links);
        }
    }

    /** Once a backup has ended, nobody can add to it, and what it does not name is gone. */
    private void checkClosed(List<Link> links) {
        Link last = links.getLast();
        List<String> objections = new ArrayList<>();
        if (last.number("token") != CLOSING_TOKEN) {
            objections.add("it is not closed");
        }
        reservedAfter(links).stream()
                .filter(slot -> !objects.containsKey(slot))
                .forEach(slot -> objections.add(slot + " was never plugged"));
        String named = links.stream().map(link -> link.body().toJson()).collect(Collectors.joining());
        objects.values().stream()
                .filter(object -> object.key().startsWith(last.chain() + "/slots/"))
                .filter(slot -> slot.bytes() > 0 && slot.deleteAsked() == null)
                .filter(slot -> !named.contains(slot.key().substring(slot.key().indexOf("groups/"))))
                .forEach(slot -> objections.add(slot + " was never committed, and is still there"));
        verdict.requireNone(Promise.FENCE, objections, "the chain of an ended backup, up to " + told(last));
    }

    /** The slots that the last holder to append left reserved. */
    private static List<String> reservedAfter(List<Link> links) {
        return links.reversed().stream()
                .filter(link -> !link.isSeal())
                .limit(1)
                .flatMap(link -> link.body().getArray("reserved").stream()
                        .map(number -> "%s/slots/%012d"
                                .formatted(link.chain(), number.asNumber().longValue())))
                .toList();
    }

    private void checkCommitsOwnSlots(Link link) {
        String root = link.key().substring(0, link.key().indexOf("/groups/") + 1);
        List<String> foreign = Command.rows(link.body(), "entries").stream()
                .flatMap(entry -> Stream.concat(Stream.of(entry), Command.rows(entry, "runs").stream()))
                .filter(run -> run.isString("object"))
                .map(run -> root + Command.text(run, "object"))
                .filter(slot ->
                        objects.containsKey(slot) ? !sameWriter(slot, link.key()) : !isCopiedAfterItsLayer(link, slot))
                .map(slot -> slot + " was written by " + creations.get(slot))
                .toList();
        verdict.requireNone(Promise.FENCE, foreign, told(link) + " commits what it did not write");
    }

    /** A second store takes the log's newest link, but not its slots if it takes a layer that has them. The original must have the slot. */
    private boolean isCopiedAfterItsLayer(Link link, String slot) {
        String layers = link.chain().replaceFirst("/log$", "/layers") + LINKS;
        String inStore = link.key().substring(link.key().indexOf("/groups/"));
        String slotInStore = slot.substring(slot.indexOf("/groups/"));
        return objects.values().stream()
                        .anyMatch(other -> !other.key().equals(link.key())
                                && !other.key().contains("/spares/")
                                && other.key().endsWith(inStore)
                                && link.body().equals(other.link())
                                && objects.containsKey(other.key().replace(inStore, slotInStore)))
                && link.chain().endsWith("/log")
                && objects.values().stream()
                        .filter(layer -> layer.key().startsWith(layers) && sameWriter(layer.key(), link.key()))
                        .flatMap(layer -> Stream.ofNullable(layer.link()))
                        .filter(layer -> layer.isDocument("state"))
                        .anyMatch(layer -> layer.getDocument("state")
                                        .getNumber("nextLogLink")
                                        .longValue()
                                > link.number("index"));
    }

    /** By a successor's first link, each slot that its predecessor left reserved must be shut. */
    private void checkPlugged(List<Link> earlier, Link first) {
        List<StoreWrite> written = creations.getOrDefault(first.key(), List.of());
        if (written.isEmpty()) {
            return;
        }
        List<String> open = new ArrayList<>();
        for (String slot : reservedAfter(earlier)) {
            if (!objects.containsKey(slot)) {
                open.add(slot + " was never plugged");
            }
            creations.getOrDefault(slot, List.of()).stream()
                    .limit(1)
                    .filter(put ->
                            put.answered().isAfter(written.getFirst().answered().plus(NOTING_SLACK)))
                    .forEach(put -> open.add("accepted after the takeover: " + put));
        }
        verdict.requireNone(Promise.FENCE, open, told(first));
    }

    /** True also if the store died before it answered for one of them. */
    private boolean sameWriter(String one, String other) {
        StoreWrite first = firstCreation(one);
        StoreWrite second = firstCreation(other);
        return first == null || second == null || first.pid() == second.pid();
    }

    private @Nullable StoreWrite firstCreation(String key) {
        StoredObject object = objects.get(key);
        return creations.getOrDefault(key, List.of()).stream()
                .filter(put -> object != null && put.bytes() >= object.bytes())
                .findFirst()
                .orElse(null);
    }

    private String told(Link link) {
        return link + " from " + creations.get(link.key());
    }
}
