package cutline.lab.sandbox;

import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;

/** Stands in for the service manager that an agent asks to stop and start its member. */
final class ServiceScript {
    private ServiceScript() {}

    /** Returns the variables that name it to an agent. */
    static Map<String, String> write(Node member, Path folder) {
        Child mongod = member.process();
        String text = """
            data=%s
            pids() { printf '%%s\\n' "$data" | grep -lzxFf - /proc/[0-9]*/cmdline 2>/dev/null | cut -d/ -f3; }
            case $1 in
              stop) for pid in $(pids); do kill "$pid"; while [ -e "/proc/$pid/exe" ]; do sleep 0.02; done; done ;;
              start) if [ -z "$(pids)" ]; then setsid %s </dev/null >>%s 2>&1 & fi ;;
            esac
            """.formatted(
                        quoted("--dbpath=" + member.dataFolder()),
                        mongod.share().stream().map(ServiceScript::quoted).collect(Collectors.joining(" ")),
                        quoted(mongod.logFile()));
        String script = "sh " + quoted(Folders.write(folder.resolve("service"), text));
        return Map.of("CUTLINE_STOP_MEMBER", script + " stop", "CUTLINE_START_MEMBER", script + " start");
    }

    private static String quoted(Object word) {
        return "'" + word.toString().replace("'", "'\\''") + "'";
    }
}
