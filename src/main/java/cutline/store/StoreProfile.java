package cutline.store;

import com.google.common.base.Ascii;
import cutline.base.Refused;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.regions.Region;

/**
 * What this host is told about reaching a store, by its variables and by a profile in AWS's files. A variable comes
 * before the usual profile, as in AWS's tools. A profile that a store's address names comes before the variables, so that
 * one process can open two stores in different ways.
 *
 * @param name null for the usual profile
 */
record StoreProfile(@Nullable String name, Map<String, String> properties) {
    /** As a value, it overrides a variable with nothing. */
    private static final String NONE = "none";

    static StoreProfile read(@Nullable String name) {
        return in(files(), name);
    }

    static ProfileFile files() {
        try {
            return ProfileFile.defaultProfileFile();
        } catch (IllegalArgumentException | IllegalStateException unreadable) {
            throw new Refused("cannot read AWS's config or credentials file: " + unreadable.getMessage());
        }
    }

    static StoreProfile in(ProfileFile files, @Nullable String name) {
        Optional<Profile> profile = files.profile(orUsual(name));
        if (name != null && profile.isEmpty()) {
            throw new Refused("this host has no AWS profile '" + name + "'. Add [profile " + name + "] to"
                    + " ~/.aws/config, or to the file that AWS_CONFIG_FILE names, for every agent and command.");
        }
        return new StoreProfile(name, profile.map(Profile::properties).orElse(Map.of()));
    }

    static String orUsual(@Nullable String name) {
        return name != null ? name : ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow();
    }

    static Optional<String> variable(String variable) {
        return Optional.ofNullable(System.getenv(variable)).map(String::strip).filter(value -> !value.isEmpty());
    }

    Region region() {
        Optional<String> given = SdkSystemSetting.AWS_REGION
                .getStringValue()
                .filter(region -> !region.isBlank())
                .or(() -> variable("AWS_DEFAULT_REGION"));
        return setting("region", given).map(Region::of).orElse(Region.US_EAST_1);
    }

    Optional<Path> certificateAuthorities() {
        return setting("ca_bundle", variable("AWS_CA_BUNDLE")).map(Path::of);
    }

    Optional<KeyFile> keyFile() {
        // A key in the usual profile would be hidden from whoever checks the variable.
        return name == null
                ? KeyFile.fromEnvironment()
                : own(KeyFile.VARIABLE).map(Path::of).map(KeyFile::new);
    }

    /** One of Cutline's variables, which a profile has in lower case. */
    Optional<String> own(String variable) {
        return setting(variable.toLowerCase(Locale.ROOT), variable(variable));
    }

    private Optional<String> setting(String property, Optional<String> variable) {
        Optional<String> written = Optional.ofNullable(properties.get(property)).filter(value -> !value.isBlank());
        return (name == null ? variable.or(() -> written) : written.or(() -> variable))
                .filter(value -> !Ascii.equalsIgnoreCase(value, NONE));
    }
}
