"""Builds the extension module with CMake. STORYLOG_BUILD_DIRECTORY names a finished build to take it from instead."""

import os
import re
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext


class CMakeBuild(build_ext):
    def build_extension(self, extension: Extension) -> None:
        build_directory = os.environ.get("STORYLOG_BUILD_DIRECTORY") or self.run_cmake()
        output_path = Path(self.get_ext_fullpath(extension.name))
        output_path.parent.mkdir(parents=True, exist_ok=True)
        module_path = Path(build_directory, "python/storylog", output_path.name)
        subprocess.run(["strip", "-o", output_path, module_path], check=True)

    def run_cmake(self) -> Path:
        options = ["-DCMAKE_BUILD_TYPE=Release", "-DSTORYLOG_BUILD_TESTS=OFF"]
        options.append(f"-DSTORYLOG_PYTHON_INTERPRETERS={sys.executable}")
        subprocess.run(["cmake", "-S", ".", "-B", self.build_temp, "-G", "Ninja", *options], check=True)
        subprocess.run(["cmake", "--build", self.build_temp, "--target", "storylog_python"], check=True)
        return Path(self.build_temp)


setup(
    version=re.findall(r"project\(storylog VERSION (\S+)", Path("CMakeLists.txt").read_text())[0],
    license_files=[str(path) for path in Path("licenses").glob("*")],
    ext_modules=[Extension("storylog._native", sources=[])],
    cmdclass={"build_ext": CMakeBuild},
)
