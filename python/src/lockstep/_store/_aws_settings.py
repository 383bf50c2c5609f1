"""Reads AWS's variables and files as the command does, where pyarrow and deltalake would read them otherwise."""

import os
import re

COMMENT = re.compile(r"[ \t][#;]")


def endpoint() -> str | None:
    """Returns the S3 server that the settings name, unless it is AWS's.

    It must be the one that the command finds, so this has the rules of Go's SDK, with which test/stores compares it.
    """
    variable = os.environ.get
    name, config, credentials = _settings()
    # The credentials file adds none of these settings to a section that the config file has.
    profile = config.get(f"profile {name}", (credentials | config if name == "default" else credentials).get(name, {}))
    services = (credentials | config).get(f"services {profile.get('services', '')}", {})
    if (variable("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS") or profile.get("ignore_configured_endpoint_urls", "")).lower() == "true":
        return None
    for_all = variable("AWS_ENDPOINT_URL") or profile.get("endpoint_url")
    if "AWS_ENDPOINT_URL" in os.environ and "AWS_ENDPOINT_URL_S3" not in os.environ:  # Here an empty variable counts.
        return for_all or None
    return variable("AWS_ENDPOINT_URL_S3") or services.get("s3\nendpoint_url", for_all) or None


def stored_keys() -> dict[str, str]:
    """Returns the profile's keys from AWS's files, unless the environment or a role comes before them."""
    name, config, credentials = _settings()
    profile = config.get(f"profile {name}", config.get(name, {}) if name == "default" else {}) | credentials.get(name, {})
    if "role_arn" in profile or any(map(os.environ.get, ("AWS_ACCESS_KEY_ID", "AWS_WEB_IDENTITY_TOKEN_FILE"))):
        return {}
    return {key: profile[key] for key in ("aws_access_key_id", "aws_secret_access_key", "aws_session_token") if profile.get(key)}


def _settings() -> tuple[str, dict[str, dict[str, str]], dict[str, dict[str, str]]]:
    """Returns the profile's name, and the sections of the config file and of the credentials file."""
    variable = os.environ.get
    config = _sections(variable("AWS_CONFIG_FILE") or os.path.expanduser("~/.aws/config"))
    credentials = _sections(variable("AWS_SHARED_CREDENTIALS_FILE") or os.path.expanduser("~/.aws/credentials"))
    return variable("AWS_PROFILE") or variable("AWS_DEFAULT_PROFILE") or "default", config, credentials


def _sections(path: str) -> dict[str, dict[str, str]]:
    """Reads AWS's settings as Go's SDK does. A nested setting's name follows its parent's, after a line break.

    configparser keeps quotes, joins indented lines and gives up at a stray one.
    """
    try:
        with open(path, encoding="utf-8", errors="surrogateescape", newline="") as file:
            lines = file.read().split("\n")
    except OSError:
        return {}
    sections: dict[str, dict[str, str]] = {}
    section: dict[str, str] = {}
    last = ""
    for line in lines:
        is_indented = line.startswith((" ", "\t"))
        if not line.strip() or line.lstrip(" \t").startswith(("#", ";")):
            continue
        if header := re.fullmatch(r"\s*\[([^#;]*)\]\s*([#;].*)?", line):
            section, last = sections.setdefault(" ".join(re.split(r"[ \t]+", header[1].strip(), maxsplit=1)), {}), ""
        elif setting := re.fullmatch(r"([^=:]*)[=:](.*)", line if is_indented else COMMENT.split(line)[0]):
            key, value = setting[1].strip().lower(), re.sub(r"""^(["'])(.*)\1$""", r"\2", setting[2].strip())
            if is_indented and last and not section[last]:
                section[f"{last}\n{key}"] = value
                continue
            for nested in [name for name in section if name.startswith(f"{key}\n")]:
                del section[nested]
            section[key], last = COMMENT.split(value)[0].strip() if is_indented else value, key
        elif is_indented and last and section[last]:
            section[last] += "\n" + line.lstrip(" \t")
    return sections
