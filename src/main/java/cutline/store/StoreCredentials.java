package cutline.store;

import static cutline.store.StoreProfile.variable;

import com.google.common.base.Suppliers;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.utils.IoUtils;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/**
 * Takes credentials from the first source that is set up, as AWS's command does. The SDK's own chain goes on to the next
 * when one fails, and so would use the host's role in place of a pod's. AWS's files are read again as they change.
 */
final class StoreCredentials implements AwsCredentialsProvider, SdkAutoCloseable {
    private static final Duration FILES_TRUSTED_FOR = Duration.ofSeconds(1);
    private static final List<String> SOURCES_IN_A_PROFILE =
            List.of("aws_access_key_id", "role_arn", "sso_account_id", "credential_process");
    private static final String ADVICE =
            "Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or write them in ~/.aws/credentials.";

    private final StoreAddress address;
    private final Supplier<ProfileFile> files = Suppliers.memoizeWithExpiration(StoreProfile::files, FILES_TRUSTED_FOR);
    private @Nullable Source chosen;

    private record Source(String name, AwsCredentialsProvider provider) {}

    /** Its message is whole, and says what to do. */
    static final class Unavailable extends SdkClientException {
        Unavailable(String message) {
            super(SdkClientException.builder().message(message));
        }
    }

    StoreCredentials(StoreAddress address) {
        this.address = address;
    }

    @Override
    public AwsCredentials resolveCredentials() {
        Source source = source();
        try {
            return source.provider().resolveCredentials();
        } catch (RuntimeException e) {
            if (Thread.currentThread().isInterrupted()) {
                throw e;
            }
            throw new Unavailable("there are no credentials from " + source.name() + " (" + ClientError.reason(e)
                    + "). See 'Credentials' in docs/store.md.");
        }
    }

    @Override
    public synchronized void close() {
        if (chosen != null) {
            IoUtils.closeIfCloseable(chosen.provider(), null);
        }
    }

    /** The choice stands, so that a file which is being rewritten does not make this process someone else. */
    private synchronized Source source() {
        if (chosen == null) {
            chosen = choose();
        }
        return chosen;
    }

    private Source choose() {
        if (address.profile() != null && hasSource(address.profile())) {
            return profile(address.profile());
        }
        if (System.getProperty(SdkSystemSetting.AWS_ACCESS_KEY_ID.property()) != null) {
            return new Source("Java's system properties", SystemPropertyCredentialsProvider.create());
        }
        if (variable("AWS_ACCESS_KEY_ID").isPresent()) {
            return new Source("the AWS variables", EnvironmentVariableCredentialsProvider.create());
        }
        if (variable("AWS_WEB_IDENTITY_TOKEN_FILE").isPresent()) {
            return new Source("the web identity", WebIdentityTokenFileCredentialsProvider.create());
        }
        if (hasSource(null) || variable("AWS_PROFILE").isPresent()) {
            return profile(null);
        }
        if (variable("AWS_CONTAINER_CREDENTIALS_FULL_URI")
                .or(() -> variable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"))
                .isPresent()) {
            return new Source("the container's role", ContainerCredentialsProvider.create());
        }
        if (isAmazons() && !SdkSystemSetting.AWS_EC2_METADATA_DISABLED.getBooleanValueOrThrow()) {
            return new Source("the variables, files or instance role", InstanceProfileCredentialsProvider.create());
        }
        throw new Unavailable("there are no credentials. " + ADVICE);
    }

    private boolean hasSource(@Nullable String name) {
        return !Collections.disjoint(
                StoreProfile.in(files.get(), name).properties().keySet(), SOURCES_IN_A_PROFILE);
    }

    private Source profile(@Nullable String name) {
        return new Source(
                "the AWS profile '" + StoreProfile.orUsual(name) + "'",
                ProfileCredentialsProvider.builder()
                        .profileFile(files)
                        .profileName(StoreProfile.orUsual(name))
                        .build());
    }

    /** Nobody asked for the instance's role, so its token goes to no other server. */
    private boolean isAmazons() {
        String endpoint = address.endpoint();
        return endpoint == null || StoreAddress.isAmazons(URI.create(endpoint));
    }
}
