package cutline.control;

/**
 * One run of one job by one process.
 *
 * @param host the address of the member that the agent stands beside
 * @param run tells this claim from any other by the same host
 */
public record Holder(String host, String run, long token) {
    public String name() {
        return host + "/" + run;
    }
}
