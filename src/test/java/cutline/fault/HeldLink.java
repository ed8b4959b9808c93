package cutline.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.sun.jdi.ArrayReference;
import com.sun.jdi.Bootstrap;
import com.sun.jdi.ByteValue;
import com.sun.jdi.IncompatibleThreadStateException;
import com.sun.jdi.ObjectReference;
import com.sun.jdi.Value;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.BreakpointRequest;
import com.sun.jdi.request.EventRequest;
import cutline.lab.sandbox.Await;
import cutline.lab.sandbox.Child;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A folder has no network in front of it, so a debugger holds the agent's thread just before it gives an upload its key. */
final class HeldLink implements StoreKindDrill.HeldWrite {
    static final String JVM_OPTION =
            "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:0";

    private final VirtualMachine jvm;
    private final Predicate<String> key;
    private Path file;
    private Path upload;

    HeldLink(VirtualMachine jvm, Predicate<String> key) {
        this.jvm = jvm;
        this.key = key;
        BreakpointRequest atLink = jvm.eventRequestManager()
                .createBreakpointRequest(jvm.classesByName(Files.class.getName())
                        .getFirst()
                        .methodsByName("createLink")
                        .getFirst()
                        .location());
        atLink.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
        atLink.enable();
    }

    @Override
    public void awaitCaught() {
        Await.until("a link to hold", this::catchesNext);
    }

    @Override
    public void requireRefused(Runnable wake) {
        Await.until("the successor to take the key", () -> Files.exists(file));
        try {
            Object successors = Files.getAttribute(file, "fileKey");
            assertThat(successors).isNotEqualTo(Files.getAttribute(upload, "fileKey"));
            byte[] bytes = Files.readAllBytes(file);
            wake.run();
            jvm.dispose();
            Await.until("the late write to end", () -> Files.notExists(upload));
            assertThat(Files.getAttribute(file, "fileKey")).isEqualTo(successors);
            assertThat(file).hasBinaryContent(file.toString().contains("/slots/") ? new byte[0] : bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean catchesNext() {
        try {
            EventSet events = jvm.eventQueue().remove(Await.PATIENCE.toMillis());
            if (events == null) {
                return false;
            }
            if (events.iterator().next() instanceof BreakpointEvent hit) {
                List<Value> arguments = hit.thread().frame(0).getArgumentValues();
                file = path(arguments.getFirst());
                upload = path(arguments.getLast());
                // An empty upload is a plug, which a new holder may put where its successor does not.
                if (key.test(file.toString()) && upload.toFile().length() > 0) {
                    return true;
                }
            }
            events.resume();
            return false;
        } catch (InterruptedException | IncompatibleThreadStateException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Path path(Value value) {
        ObjectReference path = (ObjectReference) value;
        ArrayReference bytes =
                (ArrayReference) path.getValue(path.referenceType().fieldByName("path"));
        return Path.of(new String(
                Bytes.toArray(bytes.getValues().stream()
                        .map(each -> ((ByteValue) each).value())
                        .toList()),
                StandardCharsets.UTF_8));
    }

    static VirtualMachine attach(Child agent) {
        AttachingConnector byProcess = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(connector -> connector.name().equals("com.sun.jdi.ProcessAttach"))
                .findAny()
                .orElseThrow();
        Map<String, Connector.Argument> arguments = byProcess.defaultArguments();
        arguments.get("pid").setValue(Long.toString(agent.handle().pid()));
        try {
            return byProcess.attach(arguments);
        } catch (IOException | IllegalConnectorArgumentsException e) {
            throw new IllegalStateException(e);
        }
    }
}
