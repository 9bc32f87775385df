from collections.abc import Iterator

import pytest

from devnet import Devnet, run_devnet


@pytest.fixture(scope="session")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("network")) as devnet:
        yield devnet
