package cutline.cli;

import cutline.base.SystemClock;
import cutline.cli.output.Json;
import cutline.cli.output.Output;
import cutline.monitor.Doctor;
import cutline.monitor.Finding;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "doctor",
        description = {
            "Check roles, versions, agents, oplogs, disks and the store.",
            "Each finding comes with its fix. A problem (!!) gives exit status 1; a warning (!) does not."
        },
        footer = {"%nExample:", "  cutline doctor --cluster mongodb://mongos1:27017"})
final class DoctorCommand implements Callable<Integer> {
    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public Integer call() {
        try (OpenStores stores = new OpenStores(cluster)) {
            List<Finding> findings =
                    cluster.read(connected -> new Doctor(connected, stores, new SystemClock()).examine());
            output.result(
                    Json.object(
                            "findings",
                            findings.stream().map(StatusJson::finding).toList()),
                    StatusScreen.lines(findings));
            boolean problems = findings.stream().anyMatch(finding -> finding.level() == Finding.Level.PROBLEM);
            return problems ? ExitStatus.FAILED : ExitStatus.DONE;
        }
    }
}
