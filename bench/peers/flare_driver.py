"""NVIDIA FLARE's simulator with one process for each site, its FedAvg controller and PyTorch tensors."""

import json
from pathlib import Path
from typing import Any

import torch
from nvflare.apis.executor import Executor
from nvflare.app_common.abstract.fl_model import FLModel, ParamsType
from nvflare.app_common.utils.fl_model_utils import FLModelUtils
from nvflare.app_common.workflows.fedavg import FedAvg
from nvflare.app_opt.pt.decomposers import TensorDecomposer
from nvflare.fuel.utils import fobs
from nvflare.private.fed.app.simulator.simulator_runner import SimulatorRunner

from bench.peers import participant
from bench.peers.participant import ROUND_COUNT, SITE_COUNT, WEIGHTS

MODULE = "bench.peers.flare_driver"

fobs.register(TensorDecomposer)


class Controller(FedAvg):
    def run(self) -> None:
        participant.register_server()
        self.model = FLModel(params={"unused": torch.zeros(1)}, params_type=ParamsType.FULL)
        self._task_check_period = 0.05
        super().run()

    def save_model(self, model: Any) -> None:
        """The mean is not written to disk."""


class Site(Executor):
    update: list[participant.Tensor] | None = None

    def execute(self, task_name: str, shareable: Any, fl_ctx: Any, abort_signal: Any) -> Any:
        site_index = int(fl_ctx.get_identity_name().removeprefix("site-")) - 1
        self.update = self.update or participant.generate_update(site_index)
        # Each round's task delivers the previous mean.
        mean = FLModelUtils.from_shareable(shareable).params
        if "unused" not in mean:
            participant.finish_round(site_index, lambda index: mean[str(index)].numpy())
        model = FLModel(
            params={str(index): torch.from_numpy(tensor) for index, tensor in enumerate(self.update)},
            params_type=ParamsType.FULL,
            meta={"NUM_STEPS_CURRENT_ROUND": WEIGHTS[site_index]},
        )
        participant.wait_for_start()
        return FLModelUtils.to_shareable(model)


def main() -> None:
    arguments = {"num_clients": SITE_COUNT, "num_rounds": ROUND_COUNT + 1, "persistor_id": ""}
    workflow = {"id": "average", "path": f"{MODULE}.Controller", "args": arguments}
    executor = {"tasks": ["train"], "executor": {"path": f"{MODULE}.Site", "args": {}}}
    files = {
        "meta.json": {"name": "average", "deploy_map": {"app": ["@ALL"]}, "min_clients": SITE_COUNT},
        "app/config/config_fed_server.json": {"format_version": 2, "workflows": [workflow]},
        "app/config/config_fed_client.json": {"format_version": 2, "executors": [executor]},
    }
    job_directory = Path("job").absolute()
    # FLARE accepts classes of other packages only from a job that brings its own code.
    for name in ("config", "custom"):
        (job_directory / "app" / name).mkdir(parents=True)
    (job_directory / "app/custom/__init__.py").touch()
    for name, content in files.items():
        (job_directory / name).write_text(json.dumps(content))
    workspace = str(Path("workspace").absolute())
    SimulatorRunner(str(job_directory), workspace, n_clients=SITE_COUNT, threads=SITE_COUNT).run()


if __name__ == "__main__":
    main()
