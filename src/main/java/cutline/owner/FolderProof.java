package cutline.owner;

import com.google.common.collect.Lists;
import cutline.base.Clock;
import cutline.control.AgentInfo;
import cutline.control.Control;
import cutline.control.Holder;
import cutline.control.LiveAgents;
import cutline.control.Row;
import cutline.control.Rows;
import cutline.store.ObjectStore;
import cutline.store.Scheme;
import cutline.store.StoreAddress;
import cutline.store.StoreCheck;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a path is the same folder on every host, and not a copy of it. A control row names a token, which is an object in
 * the folder. A fresh copy has that too, so no agent replaces it alone. Each votes for the later tokens that it finds, and a copy
 * lacks the one that wins. Other kinds of store need no such proof.
 */
public final class FolderProof {
    private static final String TOKENS = StoreCheck.FOLDER + "folder-";
    private static final Pattern NUMBER = Pattern.compile("(\\d{1,18})_");
    private static final Duration VOTE_EVERY = Duration.ofSeconds(20);
    private static final Duration WAIT_FOR_ALL = Duration.ofSeconds(5);
    private static final Duration WAIT_FOR_MAJORITY = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(100);

    /** @param voted null if an operator chose it, or an earlier release's agents */
    public record Token(String key, @Nullable Boolean voted) {}

    /** What an agent keeps across restarts. */
    public interface Memory {
        /** Whether the path still leads to the very folder that was remembered. */
        boolean knowsFolder();

        void rememberFolder();
    }

    /**
     * @param after the token that is being replaced
     * @param proven whether this agent has had the winner of an earlier vote
     */
    public record Vote(String host, String after, List<String> found, boolean proven) {}

    private final Control control;
    private final Rows<Token> rows;
    private final Rows<Vote> votes;
    private final StoreAddress address;
    private final boolean isFolder;
    private final ObjectStore store;
    private @Nullable Token first;
    private volatile boolean proven;
    private volatile boolean lacksWitnesses;

    public FolderProof(Control control, StoreAddress address, ObjectStore store) {
        this.control = control;
        this.rows = new Rows<>(control.table(), "folder/" + address, Token.class);
        this.votes = new Rows<>(control.table(), "folder-votes/", Vote.class);
        this.address = address;
        this.isFolder = address.scheme() == Scheme.FILE;
        this.store = store;
    }

    /** Makes the folder that this host sees the one that all must see. */
    public void begin() {
        boolean done = !isFolder;
        while (!done) {
            Optional<Row<Token>> row = rows.get(Rows.ONLY);
            // One more than any token that agents may be voting on in another folder.
            done = replace(
                    row, new Token(create(row.map(FolderProof::nextNumber).orElse(0L) + 1), null));
        }
    }

    /** False if this host is known to see another folder. A later token will do, as the row goes back with the cluster's disks. */
    public boolean holds() {
        Optional<Row<Token>> row = isFolder ? rows.get(Rows.ONLY) : Optional.empty();
        while (row.isPresent() && !holds(row.get())) {
            Optional<Row<Token>> again = rows.get(Rows.ONLY);
            if (again.map(Row::value).equals(row.map(Row::value))) {
                proven = false;
                return false;
            }
            row = again;
        }
        return true;
    }

    /** Whether this agent has found a token that was chosen after its first {@link #vote}, and so is in no earlier copy. */
    public boolean isProven() {
        return proven || !isFolder;
    }

    /** Whether the last vote could not end, as those who took part may all be in a copy. */
    public boolean lacksWitnesses() {
        return lacksWitnesses && !proven;
    }

    /** Every agent calls it often, from one thread. */
    public void vote(String host, Memory memory) {
        boolean wasProven = proven;
        takePart(host, memory);
        if (proven && !wasProven) {
            memory.rememberFolder();
        }
    }

    private void takePart(String host, Memory memory) {
        Row<Token> row = isFolder ? rows.get(Rows.ONLY).orElse(null) : null;
        if (row == null) {
            begin();
            return;
        }
        first = first == null ? row.value() : first;
        boolean holds = holds(row);
        // The token may just have been replaced.
        if (!holds && !rows.value(Rows.ONLY).equals(Optional.of(row.value()))) {
            return;
        }
        proven = holds && !row.value().equals(first);
        List<Row<Vote>> cast = votesAfter(row);
        if (!holds || (proven && cast.isEmpty() && row.age().abs().compareTo(VOTE_EVERY) < 0)) {
            return;
        }
        List<AgentInfo> voters = voters();
        if (laterThan(row).isEmpty()) {
            create(nextNumber(row));
        }
        // Of tokens that are made at once, the first is in every listing.
        Vote vote = new Vote(host, row.value().key(), laterThan(row), proven);
        if (cast.stream().map(Row::value).noneMatch(vote::equals)) {
            votes.put(host, vote);
        }
        List<Row<Vote>> all = votesAfter(row);
        String winner = winner(all, Lists.transform(voters, AgentInfo::host))
                .filter(vote.found()::contains)
                .orElse(null);
        if (winner == null) {
            return;
        }
        lacksWitnesses = row.value().voted() != null && !isWitnessed(winner, all, voters) && !memory.knowsFolder();
        if (!lacksWitnesses && replace(Optional.of(row), new Token(winner, true))) {
            proven = true;
        }
    }

    /** Agents that have just started may all be in one copy, so they need one that has been at work, or most of their peers. */
    private boolean isWitnessed(String key, List<Row<Vote>> cast, List<AgentInfo> voters) {
        List<Vote> inFavour = cast.stream()
                .map(Row::value)
                .filter(vote -> vote.found().contains(key))
                .toList();
        return inFavour.stream().anyMatch(Vote::proven) || inFavour.size() * 2L > countKnownAgents(voters);
    }

    /** Heartbeats stay for ever, so those of removed members and shards are left out, and those of known copies. */
    private long countKnownAgents(List<AgentInfo> voters) {
        return control.agents().list().stream()
                .map(Row::value)
                .filter(agent -> !SameStore.describeOther(address)
                        .equals(agent.abilities().fault()))
                .filter(agent -> {
                    List<AgentInfo> peers = voters.stream()
                            .filter(voter ->
                                    voter.group().id().equals(agent.group().id()))
                            .toList();
                    return peers.isEmpty()
                            ? agent.group().leads()
                            : peers.stream()
                                    .map(peer -> peer.abilities().dataMembers())
                                    .anyMatch(members -> members == null || members.contains(agent.host()));
                })
                .count();
    }

    /** Calls a vote and waits for it, so that {@link #holds} knows even a copy of a moment ago. It needs agents at work. */
    void awaitVote(Clock clock) {
        Optional<Token> before = isFolder ? rows.value(Rows.ONLY) : Optional.empty();
        if (before.isEmpty() || voters().isEmpty()) {
            return;
        }
        votes.put("command", new Vote("", before.get().key(), List.of(), false));
        Duration began = clock.uptime();
        while (rows.value(Rows.ONLY).equals(before) && clock.since(began).compareTo(WAIT_FOR_ALL.multipliedBy(2)) < 0) {
            clock.sleep(POLL);
        }
    }

    /** Agents that have just started cannot outvote those at work. In a tie, the history is where the log is written. */
    private Optional<String> winner(List<Row<Vote>> cast, List<String> voters) {
        List<Row<Vote>> counted =
                cast.stream().filter(row -> voters.contains(row.value().host())).toList();
        List<Vote> all = Lists.transform(counted, Row::value);
        Duration quiet = counted.stream()
                .map(row -> row.age().abs())
                .min(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
        String logHost = StoreOwnership.liveLogHolder(control).map(Holder::host).orElse("");
        return all.stream()
                .flatMap(vote -> vote.found().stream())
                .distinct()
                .max(Comparator.comparingLong(FolderProof::numberOf)
                        .thenComparing(byVotes(all.stream().filter(Vote::proven).toList()))
                        .thenComparing(byVotes(all))
                        .thenComparing(byVotes(all.stream()
                                .filter(vote -> vote.host().equals(logHost))
                                .toList()))
                        .thenComparing(Comparator.naturalOrder()))
                .filter(key -> all.size() == voters.size()
                        || quiet.compareTo(count(all, key) * 2 > voters.size() ? WAIT_FOR_ALL : WAIT_FOR_MAJORITY)
                                >= 0);
    }

    private static Comparator<String> byVotes(List<Vote> votes) {
        return Comparator.comparingLong(key -> count(votes, key));
    }

    private static long count(List<Vote> votes, String key) {
        return votes.stream().filter(vote -> vote.found().contains(key)).count();
    }

    private List<AgentInfo> voters() {
        return LiveAgents.of(control).all().stream()
                .filter(agent -> agent.abilities().fault() == null)
                .toList();
    }

    private List<Row<Vote>> votesAfter(Row<Token> row) {
        return votes.list().stream()
                .filter(vote -> vote.value().after().equals(row.value().key()))
                .toList();
    }

    private boolean holds(Row<Token> row) {
        return !store.list(row.value().key(), 1).isEmpty() || !laterThan(row).isEmpty();
    }

    private List<String> laterThan(Row<Token> row) {
        return tokens().stream().filter(key -> numberOf(key) >= nextNumber(row)).toList();
    }

    private List<String> tokens() {
        return Lists.transform(store.list(TOKENS), ObjectStore.Listed::key);
    }

    /** The row's time orders the tokens of earlier releases, which have no number. */
    private static long nextNumber(Row<Token> row) {
        return Math.max(numberOf(row.value().key()) + 1, row.writtenAt().toEpochMilli());
    }

    private static long numberOf(String key) {
        Matcher number = NUMBER.matcher(key);
        return number.find() ? Long.parseLong(number.group(1)) : 0;
    }

    private String create(long number) {
        String key = TOKENS + number + "_" + UUID.randomUUID();
        store.putIfAbsent(key, new byte[1]);
        return key;
    }

    private boolean replace(Optional<Row<Token>> seen, Token token) {
        if (rows.writeOver(seen, Rows.ONLY, token).isEmpty()) {
            return false;
        }
        String next = token.key();
        tokens().stream()
                .filter(key -> !key.equals(next) && numberOf(key) <= numberOf(next))
                .forEach(store::delete);
        votes.deleteAll(vote -> numberOf(vote.value().after()) < numberOf(next));
        return true;
    }
}
