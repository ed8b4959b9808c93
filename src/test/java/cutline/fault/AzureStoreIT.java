package cutline.fault;

import static org.assertj.core.api.Assertions.assertThat;

import cutline.base.ClusterTime;
import cutline.lab.judge.Snapshot;
import cutline.lab.sandbox.AgentSpec;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import cutline.store.Azurite;
import cutline.store.GoogleStandIn;
import cutline.store.StoreAddress;
import cutline.store.server.Fault;
import cutline.store.server.FaultyStoreProxy;
import cutline.store.server.FaultyStoreProxy.Exchange;
import cutline.store.server.FaultyStoreProxy.Rule;
import cutline.store.server.StoreCall;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.function.Predicate;

class AzureStoreIT extends StoreKindDrill {
    private static final int CREATED = 201;
    private static final int BLOB_ALREADY_EXISTS = 409;

    private FaultyStoreProxy proxy;

    @Override
    Drill start() throws IOException {
        proxy = LAB.closing(
                new FaultyStoreProxy(LAB.closing(new Azurite(LAB.newFolder())).endpoint()));
        return Drill.startOn(LAB, StoreAddress.parse(Azurite.CONTAINER + "/prod", proxy.endpoint()), AgentSpec::beside);
    }

    @Override
    BiFunction<Child, Predicate<String>, HeldWrite> holds() {
        return this::hold;
    }

    private HeldWrite hold(Child agent, Predicate<String> key) {
        long pid = agent.handle().pid();
        Predicate<StoreCall> writes = call -> call.pid() == pid && call.isPut() && key.test(call.target());
        Queue<String> caught = new ConcurrentLinkedQueue<>();
        Rule held = proxy.inject(writes.and(call -> call.bodyBytes() > 0 && caught.add(call.target())), Fault.HOLD);
        return new HeldUpload(proxy, writes, held, caught);
    }

    @Override
    void goOnFrom(Snapshot restored) throws IOException {
        String folder = "file://" + LAB.newFolder();
        drill.cli().json("copy", "--to", folder);
        String google = LAB.closing(new GoogleStandIn()).endpoint();
        drill.cli().json("copy", "--from", folder, "--to", GoogleStandIn.BUCKET, "--to-endpoint", google);
        wreck(restored);

        String time = ClusterTime.of(restored.time()).toString();
        drill.cli()
                .json(
                        "restore",
                        "--from",
                        GoogleStandIn.BUCKET,
                        "--endpoint",
                        google,
                        "--time",
                        time,
                        "--method",
                        "load",
                        "--yes");

        assertThat(drill.judge.compare(restored)).isEmpty();
    }

    private record HeldUpload(FaultyStoreProxy proxy, Predicate<StoreCall> writes, Rule held, Queue<String> caught)
            implements HeldWrite {
        @Override
        public void awaitCaught() {
            Await.until("an upload to hold", () -> held.hits() > 0);
        }

        @Override
        public void requireRefused(Runnable wake) {
            Await.until(
                    "the successor to take the keys",
                    () -> proxy.exchanges().stream()
                            .filter(exchange -> exchange.status() == CREATED)
                            .map(exchange -> exchange.call().target())
                            .toList()
                            .containsAll(caught));
            Instant released = Instant.now();
            held.close();
            wake.run();
            Await.until(
                    "the late uploads' answers", () -> answeredAfter(released).size() >= held.hits());
            assertThat(answeredAfter(released)).extracting(Exchange::status).containsOnly(BLOB_ALREADY_EXISTS);
        }

        private List<Exchange> answeredAfter(Instant time) {
            return proxy.exchanges().stream()
                    .filter(exchange ->
                            writes.test(exchange.call()) && exchange.answered().isAfter(time))
                    .toList();
        }
    }
}
